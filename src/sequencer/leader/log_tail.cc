#include "sequencer/leader/log_tail.h"

#include <algorithm>

#include "format/position_slice.h"
#include "model/edge_expiry.h"
#include "rpc/metadata/unconfirmed_time.h"
#include "sequencer/feed/position_slicer.h"
#include "sequencer/leader/load_changes.h"

namespace epochgraph {
namespace {

// An epoch is sealed early at this size, so that replicas report progress in small steps.
constexpr std::uint64_t kFullEpochBytes = std::uint64_t{4} << 20;
constexpr std::size_t kFullEpochBatchCount = 8192;

}  // namespace

void LogTail::add_metadata(std::vector<MetadataUpdate> updates) {
  metadata.admit_updates(updates);
  std::ranges::move(updates, std::back_inserter(open.metadata));
}

bool LogTail::is_epoch_full() const {
  return open.byte_count + open.broadcast_byte_count >= kFullEpochBytes ||
         open.position_byte_count >= kFullPositionSliceBytes ||
         open.batches.size() >= kFullEpochBatchCount;
}

bool LogTail::is_loading() const { return is_load_epoch(get_open_catalog(), get_open_epoch()); }

Status LogTail::check_record_times(std::string_view records, const Schema& schema) const {
  RETURN_IF_ERROR(clock.check_edge_times(records, schema));
  return metadata.find_value(kUnconfirmedTimeKey) ? clock.check_edge_lifetimes(schema) : Status();
}

// The change removes the edges that have expired at epoch time. Removing those that have expired at
// the read time would destroy live edges if the clocks are wrong.
Status LogTail::check_ttl_changes(const Schema& schema) const {
  const std::int64_t offset_ms = read_time_state(metadata).offset_ms;
  const std::vector<EdgeTypeDefinition>& types = get_open_catalog().schema.edge_types;
  for (std::size_t index = 0; offset_ms > 0 && index < types.size(); ++index) {
    if (!may_extend_lifetimes(types[index], schema.edge_types[index])) continue;
    return make_error(ErrorCode::kUnavailable,
                      "cannot lengthen, move or remove the ttl of {}: epoch time is unconfirmed "
                      "and {} s behind the clocks, so expired edges would return; {}",
                      types[index].name, (offset_ms + 500) / 1000, kTimeConfirmationAdvice);
  }
  return {};
}

}  // namespace epochgraph
