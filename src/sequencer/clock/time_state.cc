#include "sequencer/clock/time_state.h"

#include "rpc/metadata/unconfirmed_time.h"

namespace epochgraph {
namespace {

// TimeState::last_offset_ms in decimal, since cluster version 4. It has its own key, because a new
// leader overwrites kUnconfirmedTimeKey before it knows the entries of earlier terms.
constexpr std::string_view kLastOffsetKey = "clock/last_offset";

MetadataUpdate make_offset_update(std::string_view key, bool is_present, std::int64_t offset_ms) {
  MetadataUpdate update{std::string(key)};
  if (is_present) update.value = offset_ms > 0 ? std::to_string(offset_ms) : "";
  return update;
}

}  // namespace

TimeState read_time_state(const PendingMetadata& metadata) {
  const std::optional<std::string_view> value = metadata.find_value(kUnconfirmedTimeKey);
  return {value.has_value(), parse_time_offset(value),
          parse_time_offset(metadata.find_value(kLastOffsetKey))};
}

std::vector<MetadataUpdate> make_time_updates(const TimeState& previous, const TimeState& next,
                                              bool is_previous_current) {
  std::vector<MetadataUpdate> updates;
  if (next.is_unconfirmed != previous.is_unconfirmed || next.offset_ms != previous.offset_ms ||
      (next.is_unconfirmed && !is_previous_current)) {
    updates.push_back(make_offset_update(kUnconfirmedTimeKey, next.is_unconfirmed, next.offset_ms));
  }
  if (is_previous_current && next.last_offset_ms != previous.last_offset_ms) {
    updates.push_back(
        make_offset_update(kLastOffsetKey, next.last_offset_ms > 0, next.last_offset_ms));
  }
  return updates;
}

}  // namespace epochgraph
