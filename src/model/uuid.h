// UUIDs in canonical form: 8-4-4-4-12 lower-case hexadecimal digits, of any version and variant.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace epochgraph {

struct Uuid {
  std::uint64_t high = 0;  // The first 16 digits.
  std::uint64_t low = 0;
  bool operator==(const Uuid&) const = default;
};

using UuidText = std::array<char, 36>;

// Returns nullopt unless format_uuid of the result is exactly `text`.
std::optional<Uuid> parse_uuid(std::string_view text);
// The result points into `buffer`.
std::string_view format_uuid(const Uuid& uuid, UuidText& buffer);

}  // namespace epochgraph
