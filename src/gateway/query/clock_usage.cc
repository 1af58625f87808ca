#include "gateway/query/clock_usage.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace epochgraph {
namespace {

bool contains_zone_map(const Value& value) {
  if (value.is_list()) return std::ranges::any_of(value.get_elements(), contains_zone_map);
  if (!value.is_map()) return false;
  const std::span<const MapEntry> entries = value.get_entries();
  return std::ranges::any_of(entries, [&](const MapEntry& entry) {
    return (entries.size() == 1 && absl::AsciiStrToLower(entry.key) == kTimeZoneKey) ||
           contains_zone_map(entry.value);
  });
}

}  // namespace

bool reads_current_time(const BoundQuery& query, std::string_view text, const Value& parameters) {
  if (query.clock_usage != ClockUsage::kWithZoneMap) return query.clock_usage != ClockUsage::kNone;
  // The map's key is spelled in the text or in a parameter.
  return absl::AsciiStrToLower(std::string(text)).find(kTimeZoneKey) != std::string::npos ||
         contains_zone_map(parameters);
}

}  // namespace epochgraph
