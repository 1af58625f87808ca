#include "storage/recovery/transfer_sink.h"

#include <algorithm>
#include <functional>

#include "io/thread_scheduling.h"
#include "storage/recovery/checkpoint_load.h"

namespace epochgraph::storage {
namespace {

// The merger may release many chunks at once, and the file's reader charges memory by the batch.
constexpr std::size_t kMergedBatchBytes = std::size_t{1} << 20;
constexpr std::uint64_t kMinGraphBytesPerThread = std::uint64_t{256} << 20;
constexpr std::uint64_t kMaxThreadCount = 8;

// The server's other replicas keep at least half of the CPUs.
std::size_t count_load_threads(const StorageContext& context, std::uint64_t graph_bytes) {
  if (estimate_load_bytes(graph_bytes) > context.memory_guard.get_spare_bytes()) return 1;
  return std::clamp<std::uint64_t>(
      std::min<std::uint64_t>(graph_bytes / kMinGraphBytesPerThread, count_available_cpus() / 2), 1,
      kMaxThreadCount);
}

}  // namespace

TransferSink::TransferSink(StorageContext& context, const CheckpointHeader& header,
                           std::optional<std::uint32_t> section_count, std::uint64_t graph_bytes)
    : header_(header),
      file_(context.file_system, context.get_checkpoint_directory(), header, &context.disk),
      loader_({.thread_count = count_load_threads(context, graph_bytes),
               .may_extend_indexes =
                   std::bind_front(&MemoryGuard::try_charge_index_bytes, &context.memory_guard)}) {
  if (section_count) merger_.emplace(*section_count);
}

Result<std::unique_ptr<Partition>> TransferSink::store_batch(std::uint32_t section_index,
                                                             std::string_view batch, bool is_last) {
  if (status_) status_ = merger_ ? merge_batch(section_index, batch) : append_batch(batch);
  RETURN_IF_ERROR(status_);
  if (!is_last) return std::unique_ptr<Partition>();
  Result<std::unique_ptr<Partition>> partition = finish_checkpoint(loader_, header_);
  RETURN_IF_ERROR(partition);
  RETURN_IF_ERROR(file_.commit_checkpoint());
  return partition;
}

Status TransferSink::merge_batch(std::uint32_t section_index, std::string_view batch) {
  std::vector<std::string> chunks;
  for (ByteReader reader(batch); !reader.is_at_end();)
    RETURN_IF_ERROR(merger_->add_chunk(section_index, reader.read_string(), chunks));
  std::string merged;
  for (std::string& chunk : chunks) {
    ByteWriter(merged).write_string(std::exchange(chunk, {}));
    if (merged.size() >= kMergedBatchBytes)
      RETURN_IF_ERROR(append_batch(std::exchange(merged, {})));
  }
  return merged.empty() ? Status() : append_batch(merged);
}

Status TransferSink::append_batch(std::string_view batch) {
  RETURN_IF_ERROR(load_checkpoint_batch(loader_, batch));
  return file_.append_batch(batch);
}

}  // namespace epochgraph::storage
