// The rules of a named time zone, parsed from the bytes of a TZif file. Threads: any.
#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string_view>

namespace epochgraph {

// Returns nullopt for invalid bytes. Each distinct `tzif` is cached for the life of the process.
std::optional<absl::TimeZone> parse_zone_rules(std::string_view tzif);

// 0 for empty bytes, which stand for an unknown zone.
std::uint64_t compute_zone_digest(std::string_view tzif);

}  // namespace epochgraph
