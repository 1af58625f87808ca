#include "cypher/value/time_zone.h"

#include <absl/time/time.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "base/bytes.h"
#include "base/text.h"
#include "cypher/value/unicode.h"
#include "cypher/value/zone_rules.h"
#include "cypher/value/zone_usage.h"

namespace epochgraph {
namespace {

constexpr std::string_view kZoneDirectory = "/usr/share/zoneinfo";
constexpr std::size_t kMaxZoneCount = 2048;  // The database has about 600 names.

// A zone that only a gateway knows has an entry too, with an empty `tzif`.
struct NamedZone {
  std::string name;
  std::string tzif;
  std::uint64_t digest = 0;
  absl::TimeZone rules;
};

// Excludes other paths, and the files that depend on the host, such as "localtime".
bool is_zone_name(const std::string& name) {
  static const RE2 kNameFormat(R"([A-Z][\w+-]*(?:/[A-Z][\w+-]*){0,2})");
  return RE2::FullMatch(name, kNameFormat);
}

// An entry is written once, before its id is returned, so reading it needs no lock.
class ZoneRegistry {
 public:
  const NamedZone& get_zone(std::uint16_t zone_id) const { return zones_[zone_id - 1]; }

  // Returns 0 for a name that the local database lacks.
  std::uint16_t find_zone_id(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const auto entry = ids_.find(name);
    if (entry != ids_.end() && !get_zone(entry->second).tzif.empty()) return entry->second;
    if (!is_zone_name(name)) return 0;
    const std::string path = fmt::format("{}/{}", kZoneDirectory, name);
    std::error_code error;
    if (!std::filesystem::is_regular_file(path, error)) return 0;
    // One read yields the rules and the digest, so they agree during an update of the package.
    std::ostringstream bytes;
    bytes << std::ifstream(path, std::ios::binary).rdbuf();
    const std::optional<absl::TimeZone> rules = parse_zone_rules(bytes.view());
    return rules ? add_zone({name, bytes.str(), compute_zone_digest(bytes.view()), *rules}) : 0;
  }

  // Returns an id also for a name that the local database lacks, or 0 if the registry is full.
  std::uint16_t find_or_add_name(const std::string& name) {
    if (const std::uint16_t zone_id = find_zone_id(name)) return zone_id;
    const std::lock_guard lock(mutex_);
    const auto entry = ids_.find(name);
    return entry != ids_.end() ? entry->second : add_zone({name});
  }

 private:
  std::uint16_t add_zone(NamedZone zone) {
    if (zone_count_ == kMaxZoneCount) return 0;
    ids_[zone.name] = zone_count_ + 1;
    zones_[zone_count_] = std::move(zone);
    return ++zone_count_;
  }

  std::mutex mutex_;
  std::map<std::string, std::uint16_t> ids_;
  std::array<NamedZone, kMaxZoneCount> zones_;
  std::uint16_t zone_count_ = 0;
};

ZoneRegistry& get_registry() {
  static ZoneRegistry* const kRegistry = new ZoneRegistry();
  return *kRegistry;
}

// Returns 0 for an unknown name.
std::uint16_t look_up_zone(const std::string& name) {
  ZoneUsage* usage = ZoneUsageScope::find_usage();
  if (usage == nullptr) return get_registry().find_zone_id(name);
  if (usage->refused_names.contains(name)) return 0;
  if (const auto entry = usage->overridden_ids.find(name); entry != usage->overridden_ids.end()) {
    return entry->second;
  }
  const std::uint16_t zone_id = get_registry().find_zone_id(name);
  if (zone_id == 0 && is_zone_name(name)) usage->unknown_names.insert(name);
  return zone_id;
}

const absl::TimeZone& get_rules(std::uint16_t zone_id) {
  if (ZoneUsage* usage = ZoneUsageScope::find_usage()) {
    const auto entry = usage->overridden_rules.find(zone_id);
    if (entry != usage->overridden_rules.end()) return entry->second;
    usage->local_zone_ids.insert(zone_id);
  }
  return get_registry().get_zone(zone_id).rules;
}

}  // namespace

bool ZoneUsage::load_overrides(std::string_view overrides) {
  for (ByteReader reader(overrides); !reader.is_at_end();) {
    const std::string name(reader.read_string());
    const auto digest = reader.read_fixed<std::uint64_t>();
    const std::string_view tzif = reader.read_string();
    if (!reader.is_ok() || !is_zone_name(name) || digest != compute_zone_digest(tzif)) return false;
    if (tzif.empty()) {
      refused_names.insert(name);
      continue;
    }
    const std::optional<absl::TimeZone> rules = parse_zone_rules(tzif);
    const std::uint16_t zone_id = rules ? get_registry().find_or_add_name(name) : 0;
    if (zone_id == 0) return false;
    overridden_ids[name] = zone_id;
    overridden_rules[zone_id] = *rules;
  }
  return true;
}

std::string ZoneUsage::encode_digests() const {
  std::string bytes;
  ByteWriter writer(bytes);
  for (const std::uint16_t zone_id : local_zone_ids) {
    writer.write_string(get_registry().get_zone(zone_id).name);
    writer.write_fixed(get_registry().get_zone(zone_id).digest);
  }
  for (const std::string& name : unknown_names) {
    writer.write_string(name);
    writer.write_fixed(compute_zone_digest({}));
  }
  return bytes;
}

ZoneOverrides::Verdict ZoneOverrides::add_differing_zones(std::string_view digests) {
  static const NamedZone kUnknownZone;
  Verdict verdict = Verdict::kSameRules;
  for (ByteReader reader(digests); !reader.is_at_end();) {
    const std::string name(reader.read_string());
    const auto digest = reader.read_fixed<std::uint64_t>();
    if (!reader.is_ok() || !is_zone_name(name)) return Verdict::kMalformed;
    const std::uint16_t zone_id = get_registry().find_zone_id(name);
    const NamedZone& zone = zone_id == 0 ? kUnknownZone : get_registry().get_zone(zone_id);
    if (zone.digest == digest) continue;
    verdict = Verdict::kOtherRules;
    if (!names_.insert(name).second) continue;
    ByteWriter writer(bytes_);
    writer.write_string(name);
    writer.write_fixed(zone.digest);
    writer.write_string(zone.tzif);
  }
  return verdict;
}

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
  const std::uint16_t zone_id = look_up_zone(name);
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
  return {get_rules(zone.zone_id).At(absl::FromUnixMillis(timestamp)).offset, zone.zone_id};
}

std::int32_t find_local_offset(TimeZone zone, std::int64_t local_ms) {
  if (zone.zone_id == 0) return zone.offset_seconds;
  const std::int64_t local_seconds = absl::ToUnixSeconds(absl::FromUnixMillis(local_ms));
  const absl::TimeZone::TimeInfo instants =
      get_rules(zone.zone_id).At(absl::CivilSecond(1970) + local_seconds);
  const bool keeps_later_offset =
      instants.kind == absl::TimeZone::TimeInfo::REPEATED &&
      local_seconds - absl::ToUnixSeconds(instants.post) == zone.offset_seconds;
  if (keeps_later_offset) return zone.offset_seconds;
  return static_cast<std::int32_t>(local_seconds - absl::ToUnixSeconds(instants.pre));
}

}  // namespace epochgraph
