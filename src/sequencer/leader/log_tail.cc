#include "sequencer/leader/log_tail.h"

#include <algorithm>

#include "format/position_slice.h"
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

}  // namespace epochgraph
