#include "graph/checkpoint/parallel_node_loader.h"

#include <algorithm>

#include "graph/checkpoint/scratch_store.h"

namespace epochgraph::graph_internal {
namespace {

// Each thread leaves a region and some slabs partly used, so a small partition gets few threads.
constexpr std::size_t kMinRunsPerThread = 8;

}  // namespace

void ParallelNodeLoader::add_items(std::string_view items) {
  const bool starts_node = static_cast<CheckpointTag>(items.front()) == CheckpointTag::kNode;
  if (starts_node && open_run_.items.size() > options_.min_run_bytes) submit_run();
  open_run_.items += items;
}

void ParallelNodeLoader::finish_loading() {
  if (threads_.empty()) return load_run(open_run_, target_);
  submit_run();
  join_threads();
  get_or_throw(status_);
  for (const std::shared_ptr<Store>& scratch : scratch_stores_)
    merge_scratch_store(scratch, target_);
}

void ParallelNodeLoader::submit_run() {
  if (run_count_++ % kMinRunsPerThread == 0 && threads_.size() < options_.thread_count)
    start_thread();
  if (threads_.empty()) {
    load_run(open_run_, target_);
    return open_run_.items.clear();
  }
  while (!spare_regions_.empty() &&
         open_run_.regions.size() < open_run_.items.size() / MemoryRegion::kBytes) {
    open_run_.regions.push_back(std::move(spare_regions_.back()));
    spare_regions_.pop_back();
  }
  std::unique_lock lock(queue_mutex_);
  run_taken_.wait(lock, [&] { return submitted_run_.items.empty(); });
  get_or_throw(status_);
  std::swap(submitted_run_, open_run_);
  run_submitted_.notify_one();
}

void ParallelNodeLoader::start_thread() {
  Store& scratch = *scratch_stores_.emplace_back(create_scratch_store(target_));
  try {
    threads_.emplace_back([this, &scratch] { load_runs(scratch); });
  } catch (const std::system_error&) {
    // The process is at a limit of threads or memory.
    scratch_stores_.pop_back();
    options_.thread_count = threads_.size();
  }
}

void ParallelNodeLoader::load_runs(Store& scratch) {
  Run run;
  std::unique_lock lock(queue_mutex_);
  while (true) {
    run_submitted_.wait(lock, [&] { return is_closed_ || !submitted_run_.items.empty(); });
    if (submitted_run_.items.empty()) return;
    std::swap(run, submitted_run_);
    run_taken_.notify_one();
    lock.unlock();
    const Status status = catch_error([&] { load_run(run, scratch); });
    run.items.clear();
    lock.lock();
    if (status_) status_ = status;
  }
}

void ParallelNodeLoader::load_run(Run& run, Store& store) {
  for (MemoryRegion& region : std::exchange(run.regions, {}))
    store.arena.add_resident_region(std::move(region));
  NodeLoader loader(store, kCheckpointVersion);
  for (ByteReader reader(run.items); !reader.is_at_end();)
    loader.load_item(read_item<CheckpointTag>(reader, "tag"), reader);
  loader.end_node();
  const std::scoped_lock lock(target_mutex_);
  loader.insert_nodes(target_, options_);
}

void ParallelNodeLoader::join_threads() {
  {
    const std::scoped_lock lock(queue_mutex_);
    if (std::exchange(is_closed_, true)) return;
  }
  run_submitted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

}  // namespace epochgraph::graph_internal
