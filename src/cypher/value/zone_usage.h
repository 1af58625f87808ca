// Makes a query use only its gateway's time zone rules. A sub-request reports the digest of each
// zone whose local rules it has used. If the gateway has other rules, it discards the reply and
// repeats the request with its own. Implemented in time_zone.cc, which has the zones.
//
//   digests   = {name digest}
//   overrides = {name digest tzif}      (an empty tzif: the gateway does not know the zone)
#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

namespace epochgraph {

// The zones of one sub-request.
struct ZoneUsage {
  // Returns false for malformed `overrides`.
  bool load_overrides(std::string_view overrides);
  std::string encode_digests() const;
  bool is_empty() const {
    return overridden_rules.empty() && local_zone_ids.empty() && unknown_names.empty() &&
           refused_names.empty();
  }

  std::map<std::string, std::uint16_t> overridden_ids;
  std::map<std::uint16_t, absl::TimeZone> overridden_rules;  // By zone id.
  std::set<std::string> refused_names;                       // Unknown to the gateway.
  std::set<std::uint16_t> local_zone_ids;                    // Their local rules were used.
  std::set<std::string> unknown_names;                       // Not found in the local database.
};

// Until the scope ends, the functions of time_zone.h on this thread apply and update `usage`.
class ZoneUsageScope {
 public:
  explicit ZoneUsageScope(ZoneUsage& usage) : previous_(std::exchange(current_, &usage)) {}
  ZoneUsageScope(const ZoneUsageScope&) = delete;
  ZoneUsageScope& operator=(const ZoneUsageScope&) = delete;
  ~ZoneUsageScope() { current_ = previous_; }

  static ZoneUsage* find_usage() { return current_; }

 private:
  static inline constinit thread_local ZoneUsage* current_ = nullptr;
  ZoneUsage* previous_;
};

// The zones for which one query's sub-requests carry the gateway's rules.
class ZoneOverrides {
 public:
  enum class Verdict : std::uint8_t { kSameRules, kOtherRules, kMalformed };

  // Compares a reply's `digests` with this process's zones, and adds those that differ.
  Verdict add_differing_zones(std::string_view digests);
  std::string_view get_bytes() const { return bytes_; }

 private:
  std::set<std::string> names_;
  std::string bytes_;
};

}  // namespace epochgraph
