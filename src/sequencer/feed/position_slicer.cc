#include "sequencer/feed/position_slicer.h"

#include "base/codec.h"
#include "format/position_slice.h"
#include "rpc/metadata/recovery_record.h"
#include "rpc/metadata/source_streams.h"

namespace epochgraph {
namespace {

// These hold neither secrets nor messages, and give a position its meaning.
bool is_position_key(std::string_view key) {
  return key.starts_with(kSourceAnchorPrefix) || key.starts_with(kSourceBindingPrefix) ||
         key.starts_with(kSourceTopicPrefix) || key.starts_with(kRecoveryPrefix);
}

}  // namespace

std::string encode_position_slice(const EpochRecord& epoch, const SlicedRecords* records) {
  const Catalog& catalog = *epoch.catalog;
  const bool has_all_streams = catalog.cluster_version >= kFourthClusterVersion;
  if (catalog.cluster_version < kThirdClusterVersion || (records == nullptr && !has_all_streams))
    return {};
  format::StoredPositionSlice slice{.version = has_all_streams ? 2U : 1U};
  for (PartitionId partition; records != nullptr && partition.value < catalog.get_partition_count();
       ++partition) {
    if (records->get_max_slice_size(partition) > 0) slice.mark_as_changed(partition);
  }
  for (std::size_t index = 0; index < epoch.stream_ends.size(); ++index) {
    const auto& [stream, position] = epoch.positions[index];
    const StreamEnd& end = epoch.stream_ends[index];
    if (end.is_restored) {
      slice.is_partial = true;
    } else if (end.hash) {
      slice.last_events.push_back({stream, position, *end.hash});
      slice.sums.push_back(end.sum);
    } else {
      slice.offsets.push_back({stream, position});
    }
  }
  for (const auto& [key, value] : epoch.metadata) {
    if (is_position_key(key)) slice.metadata.push_back({key, value});
  }
  if (records == nullptr && epoch.stream_ends.empty() && slice.metadata.empty()) return {};
  std::string bytes = encode_to_string(slice);
  // The leader bounds what batches add, but not what a command does, such as one of a restore.
  if (bytes.size() <= 2 * kFullPositionSliceBytes) return bytes;
  slice.offsets.clear();
  slice.metadata.clear();
  slice.is_partial = true;
  return encode_to_string(slice);
}

std::uint64_t count_position_bytes(std::string_view stream,
                                   const std::vector<MetadataUpdate>& metadata) {
  constexpr std::uint64_t kMaxBytesWithoutName = 28;
  constexpr std::uint64_t kMaxUpdateHeaderBytes = 8;
  std::uint64_t byte_count = stream.size() + kMaxBytesWithoutName;
  for (const auto& [key, value] : metadata) {
    if (is_position_key(key))
      byte_count += kMaxUpdateHeaderBytes + key.size() + (value ? value->size() : 0);
  }
  return byte_count;
}

}  // namespace epochgraph
