#include "graph/checkpoint/parallel_node_loader.h"

#include <algorithm>

#include "graph/checkpoint/scratch_store.h"

namespace epochgraph::graph_internal {
namespace {

// Each thread leaves a region and some slabs partly used, so a small partition gets few threads.
constexpr std::size_t kMinRunsPerThread = 8;

void load_items(std::string_view items, NodeLoader& loader) {
  for (ByteReader reader(items); !reader.is_at_end();)
    loader.load_item(read_item<CheckpointTag>(reader, "tag"), reader);
}

}  // namespace

void ParallelNodeLoader::add_items(std::string_view items) {
  const bool starts_node = static_cast<CheckpointTag>(items.front()) == CheckpointTag::kNode;
  if (starts_node) end_long_run();
  if (long_run_loader_) return extend_long_run(items);
  if (starts_node && open_run_.items.size() > options_.min_run_bytes) submit_run();
  open_run_.items += items;
  if (open_run_.items.size() > options_.max_run_bytes) begin_long_run();
}

void ParallelNodeLoader::begin_long_run() {
  if (long_run_store_ == nullptr)
    long_run_store_ = scratch_stores_.emplace_back(create_scratch_store(target_)).get();
  long_run_loader_.emplace(*long_run_store_, kCheckpointVersion);
  extend_long_run(open_run_.items);
  open_run_.items.clear();
}

void ParallelNodeLoader::extend_long_run(std::string_view items) {
  load_items(items, *long_run_loader_);
  insert_nodes(*long_run_loader_);
}

void ParallelNodeLoader::end_long_run() {
  if (!long_run_loader_) return;
  long_run_loader_->end_node();
  insert_nodes(*long_run_loader_);
  long_run_loader_.reset();
}

void ParallelNodeLoader::finish_loading() {
  end_long_run();
  if (threads_.empty()) {
    load_run(open_run_, target_);
  } else {
    submit_run();
    join_threads();
    get_or_throw(status_);
  }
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
  load_items(run.items, loader);
  loader.end_node();
  insert_nodes(loader);
}

void ParallelNodeLoader::insert_nodes(NodeLoader& loader) {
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
