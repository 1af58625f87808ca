#include "storage/recovery/transfer_sink.h"

#include "graph/checkpoint/checkpoint_merger.h"
#include "io/thread_scheduling.h"

namespace epochgraph::storage {
namespace {

// The server's other replicas go on answering queries.
std::size_t choose_thread_count() {
  return std::clamp<std::size_t>(count_available_cpus() / 2, 2, 8);
}

}  // namespace

struct TransferSink::LoadedBatches {
  std::vector<std::string> batches;      // For the file.
  std::unique_ptr<Partition> partition;  // Null unless they are the last.
};

struct TransferSink::WorkerState {
  Result<LoadedBatches> load_batch(std::uint32_t section_index, std::string_view batch) {
    std::vector<std::string> chunks;
    for (ByteReader reader(batch); !reader.is_at_end();)
      RETURN_IF_ERROR(merger.add_chunk(section_index, reader.read_string(), chunks));
    LoadedBatches loaded;
    for (std::string& chunk : chunks) {
      RETURN_IF_ERROR(loader.load_chunk(chunk));
      if (loaded.batches.empty() || loaded.batches.back().size() >= kCheckpointBatchBytes)
        loaded.batches.emplace_back();
      ByteWriter(loaded.batches.back()).write_string(std::exchange(chunk, {}));
    }
    if (!merger.is_done()) return loaded;
    Result<std::unique_ptr<Partition>> partition = finish_checkpoint(loader, header);
    RETURN_IF_ERROR(partition);
    loaded.partition = *std::move(partition);
    return loaded;
  }

  Result<std::unique_ptr<Partition>> write_batches(LoadedBatches loaded) {
    for (const std::string& batch : loaded.batches) {
      if (file_status) file_status = file.append_batch(batch);
    }
    RETURN_IF_ERROR(file_status);
    if (loaded.partition) RETURN_IF_ERROR(file.commit_checkpoint());
    return std::move(loaded.partition);
  }

  const CheckpointHeader header;
  // Only for load_batch.
  CheckpointMerger merger;
  CheckpointLoader loader;
  // Only for WorkerQueue::kBulk.
  CheckpointFileWriter file;
  Status file_status;
};

TransferSink::TransferSink(StorageContext& context, const CheckpointHeader& header,
                           std::uint32_t section_count)
    : loop_(context.loop),
      state_(new WorkerState{header,
                             CheckpointMerger(section_count),
                             CheckpointLoader({.thread_count = choose_thread_count()}),
                             {context.file_system, context.get_checkpoint_directory(), header},
                             Status()}) {}

void TransferSink::abandon_copy() {
  // The next start removes the file if this fails.
  loop_.run_on_worker(
      WorkerQueue::kBulk,
      [state = std::move(state_)]() mutable {
        (void)std::exchange(state, nullptr)->file.abandon_checkpoint();
      },
      [] {});
}

void TransferSink::store_batch(std::uint32_t section_index, std::string batch,
                               StoredHandler handler) {
  queue_.push_back({section_index, std::move(batch), std::move(handler)});
  if (queue_.size() == 1) load_next_batch();
}

void TransferSink::load_next_batch() {
  run_for_result(
      loop_, WorkerQueue::kLargeInput,
      [state = state_, index = queue_.front().section_index,
       batch = std::move(queue_.front().bytes)] { return state->load_batch(index, batch); },
      scope_.wrap_task([this](Result<LoadedBatches> loaded) { handle_loaded(std::move(loaded)); }));
}

void TransferSink::handle_loaded(Result<LoadedBatches> loaded) {
  StoredHandler handler = std::move(queue_.front().handler);
  queue_.pop_front();
  if (!loaded) return handler(loaded.get_error());
  run_for_result(
      loop_, WorkerQueue::kBulk,
      [state = state_, batches = *std::move(loaded)]() mutable {
        return state->write_batches(std::move(batches));
      },
      scope_.wrap_task(std::move(handler)));
  if (!queue_.empty()) load_next_batch();
}

}  // namespace epochgraph::storage
