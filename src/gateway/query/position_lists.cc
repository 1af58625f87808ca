#include "gateway/query/position_lists.h"

#include "base/query_isolation.h"
#include "query/execution/execution_context.h"

namespace epochgraph {
namespace {

void require_list_memory(std::size_t stream_count, std::size_t name_bytes, bool has_memory_grant) {
  constexpr std::size_t kAllocationOverheadBytes = 16;
  const std::size_t byte_count =
      stream_count * (sizeof(StreamSeq) + kAllocationOverheadBytes) + name_bytes;
  if (!has_memory_grant || byte_count > kMemoryGrantBytes) require_spare_memory(byte_count);
}

}  // namespace

Result<PositionLists::ListPtr> PositionLists::acquire_list(const TimelineView& timeline,
                                                           Epoch epoch, bool has_memory_grant) {
  ListPtr list = epoch == last_epoch_ ? last_list_.lock() : nullptr;
  if (list) return list;
  RETURN_IF_ERROR(run_isolated([&] {
    const auto [stream_count, name_bytes] = timeline.measure_streams();
    require_list_memory(stream_count, name_bytes, has_memory_grant);
    list = std::make_shared<std::vector<StreamSeq>>(timeline.list_positions(epoch));
  }));
  last_epoch_ = epoch;
  last_list_ = list;
  return list;
}

Result<std::vector<StreamSeq>> PositionLists::take_positions(ListPtr list, bool has_memory_grant) {
  if (list.use_count() == 1) return std::move(*list);
  std::vector<StreamSeq> positions;
  RETURN_IF_ERROR(run_isolated([&] {
    std::size_t name_bytes = 0;
    for (const StreamSeq& position : *list) name_bytes += position.stream.size();
    require_list_memory(list->size(), name_bytes, has_memory_grant);
    positions = *list;
  }));
  return positions;
}

}  // namespace epochgraph
