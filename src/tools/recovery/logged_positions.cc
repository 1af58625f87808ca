#include "tools/recovery/logged_positions.h"

#include <algorithm>

#include "rpc/metadata/restore_record.h"

namespace epochgraph {

void LoggedPositions::add_cluster_version(Epoch epoch, ClusterVersion version) {
  if (version >= kThirdClusterVersion)
    first_version_3_epoch_ = std::min(first_version_3_epoch_, epoch);
  if (version >= kFourthClusterVersion)
    first_version_4_epoch_ = std::min(first_version_4_epoch_, epoch);
}

void LoggedPositions::add_epoch(Epoch previous_epoch, Epoch epoch,
                                const format::StoredPositionSlice* slice) {
  if (epoch <= state_epoch_ || epoch > graph_epoch_) return;
  if (!previous_epochs_.emplace(epoch, previous_epoch).second || slice == nullptr) return;
  add_cluster_version(epoch, slice->version >= 2 ? kFourthClusterVersion : kThirdClusterVersion);
  if (slice->is_partial) last_partial_epoch_ = std::max(last_partial_epoch_, epoch);
  const auto store_newest = [epoch](auto& map, std::string_view key, auto value) {
    auto& stored = map[std::string(key)];
    if (stored.epoch <= epoch) stored = std::move(value);
  };
  for (std::size_t index = 0; index < slice->last_events.size(); ++index) {
    const auto& [stream, seq, hash] = slice->last_events[index];
    if (!is_restore_stream(stream)) first_event_epoch_ = std::min(first_event_epoch_, epoch);
    store_newest(
        positions_, stream,
        Position{epoch, seq, hash, slice->version >= 2 ? slice->sums[index] : std::nullopt});
  }
  for (const auto& [stream, offset] : slice->offsets)
    store_newest(positions_, stream, Position{epoch, offset});
  for (const auto& [key, value] : slice->metadata)
    store_newest(metadata_, key, MetadataValue{epoch, std::optional<std::string>(value)});
}

std::optional<std::vector<std::string>> LoggedPositions::list_proven_streams() const {
  // The WALs have every later epoch, whose slice names every stream of that kind.
  const auto find_last_unknown_epoch = [&](Epoch first_sliced_epoch) {
    Epoch epoch = graph_epoch_;
    while (epoch >= first_sliced_epoch && epoch > last_partial_epoch_ &&
           previous_epochs_.contains(epoch)) {
      epoch = previous_epochs_.at(epoch);
    }
    return epoch;
  };
  const Epoch offset_epoch = find_last_unknown_epoch(first_version_4_epoch_);
  if (offset_epoch <= state_epoch_) return std::nullopt;
  const Epoch event_epoch = find_last_unknown_epoch(first_version_3_epoch_);
  std::vector<std::string> streams;
  for (const auto& [stream, logged] : positions_) {
    if (logged.epoch >= (logged.hash ? event_epoch : offset_epoch)) streams.push_back(stream);
  }
  return streams;
}

}  // namespace epochgraph
