// A column of --id-from that is read as text is hashed as it is spelled. A typed Parquet value has
// one spelling, so a text that spells the same value otherwise would be another edge.
#pragma once

#include <cstdint>
#include <string_view>

namespace epochgraph {

// Clusters keep these bits.
enum Spelling : std::uint8_t {
  kInstantSpelling = 1,
  kLocalTimeSpelling = 2,
  kDateSpelling = 4,
  kDecimalSpelling = 8,
  kFloatSpelling = 16,
  kBoolSpelling = 32,
};

// Of the values of one column. Both are sets of Spelling.
struct KeySpellings {
  std::uint8_t typed_spellings = 0;
  std::uint8_t contradicted_spellings = 0;  // A text may be such a value in another spelling.

  void add_text(std::string_view text);
  void add_spellings(const KeySpellings& other) {
    typed_spellings |= other.typed_spellings;
    contradicted_spellings |= other.contradicted_spellings;
  }
  std::uint8_t get_conflicts() const { return typed_spellings & contradicted_spellings; }
  bool operator==(const KeySpellings&) const = default;
};

// Of the ids of one label or edge type. Clusters keep these bits.
enum IdFormat : std::uint8_t {
  kExactIds = 1,  // These two mark a Parquet value whose id depends on CsvOptions::has_legacy_ids.
  kLegacyIds = 2,
  kTrimmedDecimalIds = 4,  // A Parquet decimal has lost trailing fractional zeros.
  kPaddedDecimalIds = 8,   // An id has such zeros.
};
inline constexpr std::uint8_t kChosenIdFormats = kExactIds | kLegacyIds;

// Whether `text` is a number such as 12.50.
bool is_padded_decimal(std::string_view text);

// An example of the first of `spellings`.
std::string_view describe_spelling(std::uint8_t spellings);

}  // namespace epochgraph
