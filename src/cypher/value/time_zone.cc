#include "cypher/value/time_zone.h"

#include <absl/time/time.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/text.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

constexpr std::string_view kZoneDirectory = "/usr/share/zoneinfo";
constexpr std::size_t kMaxZoneCount = 2048;  // The database has about 600 names.

struct NamedZone {
  std::string name;
  absl::TimeZone rules;
};

// An entry is written once, before its id is returned, so reading it needs no lock.
class ZoneRegistry {
 public:
  const NamedZone& get_zone(std::uint16_t zone_id) const { return zones_[zone_id - 1]; }

  // Returns 0 for an unknown name.
  std::uint16_t find_zone_id(const std::string& name) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = ids_.find(name); entry != ids_.end()) return entry->second;
    // Excludes other paths, and the files that depend on the host, such as "localtime".
    static const RE2 kNameFormat(R"([A-Z][\w+-]*(?:/[A-Z][\w+-]*){0,2})");
    if (!RE2::FullMatch(name, kNameFormat) || ids_.size() == kMaxZoneCount) return 0;
    // Abseil caches failures without a bound, so it gets only the paths that exist.
    const std::string path = fmt::format("{}/{}", kZoneDirectory, name);
    std::error_code error;
    absl::TimeZone rules;
    if (!std::filesystem::is_regular_file(path, error) || !absl::LoadTimeZone(path, &rules))
      return 0;
    zones_[ids_.size()] = {name, rules};
    return ids_.emplace(name, ids_.size() + 1).first->second;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::uint16_t> ids_;
  std::array<NamedZone, kMaxZoneCount> zones_;
};

ZoneRegistry& get_registry() {
  static ZoneRegistry* const kRegistry = new ZoneRegistry();
  return *kRegistry;
}

}  // namespace

TimeZone parse_time_zone(std::string_view text) {
  if (are_equal_ignoring_case(text, "Z") || text == "UTC") return {};
  static const RE2 kOffsetFormat(R"((?:UTC|GMT)?([-+])(\d\d)(?::?([0-5]\d))?(?::?([0-5]\d))?)");
  std::string sign, hours, minutes, seconds;
  if (RE2::FullMatch(text, kOffsetFormat, &sign, &hours, &minutes, &seconds)) {
    const int magnitude =
        std::stoi(hours) * 3600 + std::stoi("0" + minutes) * 60 + std::stoi("0" + seconds);
    if (magnitude <= kMaxOffsetSeconds) return {sign == "-" ? -magnitude : magnitude};
  }
  std::string name(text);
  std::ranges::replace(name, ' ', '_');
  const std::uint16_t zone_id = get_registry().find_zone_id(name);
  if (zone_id == 0) {
    throw_error(ErrorCode::kEvaluationError,
                "the time zone {} is neither an offset from -18:00 to +18:00 nor a name in {}, "
                "such as 'Europe/Paris'",
                quote_text(text), kZoneDirectory);
  }
  return {kUnresolvedOffset, zone_id};
}

std::string format_offset(std::int32_t offset_seconds) {
  if (offset_seconds == 0) return "Z";
  const int magnitude = std::abs(offset_seconds);
  std::string text = fmt::format("{}{:02}:{:02}", offset_seconds < 0 ? '-' : '+', magnitude / 3600,
                                 magnitude / 60 % 60);
  return magnitude % 60 == 0 ? text : fmt::format("{}:{:02}", text, magnitude % 60);
}

std::string format_time_zone(TimeZone zone) {
  return zone.zone_id == 0 ? format_offset(zone.offset_seconds)
                           : get_registry().get_zone(zone.zone_id).name;
}

TimeZone resolve_zone(TimeZone zone, TimestampMs timestamp) {
  if (zone.zone_id == 0) return zone;
  const absl::TimeZone& rules = get_registry().get_zone(zone.zone_id).rules;
  return {rules.At(absl::FromUnixMillis(timestamp)).offset, zone.zone_id};
}

std::int32_t find_local_offset(TimeZone zone, std::int64_t local_ms) {
  if (zone.zone_id == 0) return zone.offset_seconds;
  const std::int64_t local_seconds = absl::ToUnixSeconds(absl::FromUnixMillis(local_ms));
  const absl::TimeZone::TimeInfo instants =
      get_registry().get_zone(zone.zone_id).rules.At(absl::CivilSecond(1970) + local_seconds);
  const bool keeps_later_offset =
      instants.kind == absl::TimeZone::TimeInfo::REPEATED &&
      local_seconds - absl::ToUnixSeconds(instants.post) == zone.offset_seconds;
  if (keeps_later_offset) return zone.offset_seconds;
  return static_cast<std::int32_t>(local_seconds - absl::ToUnixSeconds(instants.pre));
}

}  // namespace epochgraph
