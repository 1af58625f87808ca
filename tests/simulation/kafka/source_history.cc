#include "tests/simulation/kafka/source_history.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace epochgraph::simulation {

std::uint64_t PartitionHistory::count_events_below(std::uint64_t position) const {
  position = std::min<std::uint64_t>(position, records.size());
  return position == 0 ? 0 : records[position - 1].last_seq;
}

std::optional<std::size_t> SourceHistory::parse_partition(std::string_view stream) {
  if (!stream.starts_with(kSourceName)) return std::nullopt;
  return std::stoul(std::string(stream.substr(kSourceName.size() + 1)));
}

bool SourceHistory::expects_halt() const {
  return std::ranges::any_of(
      partitions, [](const auto& partition) { return partition.max_position.has_value(); });
}

std::optional<Violation> SourceHistory::check_label(const SnapshotLabel& label,
                                                    Duration send_time) {
  std::vector<std::uint64_t> positions(partitions.size());
  for (const StreamSeq& position : label.positions) {
    if (const auto index = parse_partition(position.stream)) positions.at(*index) = position.seq;
  }
  const auto make_violation = [&](ViolationKind kind, std::string_view contradiction) {
    return Violation{kind, fmt::format("epoch {} (age_ms {}) has the source positions {}, but {}",
                                       label.epoch, label.age_ms, positions, contradiction)};
  };
  if (stop_epoch && label.epoch >= *stop_epoch) {
    if (stop_positions.empty()) stop_positions = positions;
    if (stop_positions != positions)
      return make_violation(ViolationKind::kInconsistentEpoch,
                            fmt::format("it was stopped at {}", stop_positions));
  }
  bool is_lagging = false;
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    PartitionHistory& partition = partitions[index];
    if (const auto limit = partition.max_position.value_or(partition.records.size());
        positions[index] > limit) {
      return make_violation(
          ViolationKind::kLostEvent,
          fmt::format("offset {} of partition {} was never readable", limit, index));
    }
    partition.saved_position = std::max(partition.saved_position, positions[index]);
    const auto missing =
        std::ranges::upper_bound(partition.records, partition.count_events_below(positions[index]),
                                 {}, &PartitionHistory::Record::last_seq);
    if (!creation_epoch || label.epoch < *creation_epoch || missing == partition.records.end())
      continue;
    const std::int64_t lag_ms = (send_time - missing->append_time) / 1ms;
    is_lagging |= lag_ms > 1000;
    if (lag_ms > label.age_ms) {
      return make_violation(ViolationKind::kWrongAge,
                            fmt::format("offset {} of partition {} was {} ms old",
                                        missing - partition.records.begin(), index, lag_ms));
    }
  }
  lagging_reply_count += is_lagging ? 1 : 0;
  return std::nullopt;
}

}  // namespace epochgraph::simulation
