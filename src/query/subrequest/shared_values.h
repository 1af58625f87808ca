// Large values that many rows carry, such as a collected list. In a message, a row holds only the
// value's digest, and the message defines the value once. Within a process, the table maps digests
// to one heap object, so such values compare by address and their hash is computed once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/work_budget.h"
#include "cypher/value/value.h"
#include "query/query_settings.h"

namespace epochgraph {

// A cryptographic hash of a value's encoding.
using ValueDigest = std::array<std::uint64_t, 2>;
ValueDigest compute_digest(std::string_view bytes);

// The values that one sub-request and its reply define. They stay in the table while this exists.
using DefinedValues = absl::flat_hash_map<ValueDigest, Value>;

inline constexpr std::size_t kMinSharedListLength = 16;
// Above the size of the paths of a traversal, which differ from row to row.
inline constexpr std::size_t kMinSharedBytes = 4096;

// Bounds the members that one row visits.
inline constexpr int kMaxWrapperDepth = 3;

enum class Sharing : std::uint8_t {
  kNone,
  kWhole,
  kMembers,  // A short list or map, such as one built for each row, around large values.
};

// `depth` counts the enclosing values with Sharing::kMembers.
inline Sharing choose_sharing(const Value& value, int depth, int threshold_shift = 0) {
  const std::size_t byte_size = value.get_byte_size();
  // A loaded node goes into the result, which repeats it anyway.
  if (byte_size == sizeof(Value) || value.is_node()) return Sharing::kNone;
  const std::size_t min_length = std::max<std::size_t>(kMinSharedListLength >> threshold_shift, 3);
  if (value.is_list() && value.get_elements().size() >= min_length) return Sharing::kWhole;
  if (byte_size < kMinSharedBytes >> threshold_shift) return Sharing::kNone;
  const bool is_short =
      value.is_list() || (value.is_map() && value.get_entries().size() < min_length);
  return is_short && depth < kMaxWrapperDepth ? Sharing::kMembers : Sharing::kWhole;
}

// A value stays in the table at least as long as anything else refers to it. The others are
// removed whenever the table has doubled.
class SharedValueTable {
 public:
  // `settings` outlives this object.
  explicit SharedValueTable(const QuerySettings& settings) : settings_(settings) {}

  void clear();
  bool is_empty() const { return entries_.empty(); }

  // Adds `value` if it is new, which takes time in proportion to its size.
  ValueDigest find_or_add_digest(const Value& value, WorkBudget& budget);
  // Returns nullptr for an unknown digest. The result is valid until a value is added.
  const Value* find_value(const ValueDigest& digest) const;
  void add_value(const ValueDigest& digest, const Value& value);

  // On a storage server: the values that the coordinator has or will get, and the definitions that
  // the reply must start with.
  DefinedValues defined_values;
  std::string reply_definitions;

 private:
  struct Entry {
    Value value;
    ValueDigest digest{};
  };

  void remove_unreferenced_values();

  const QuerySettings& settings_;
  absl::flat_hash_map<const void*, Entry> entries_;  // By Value::get_address.
  absl::flat_hash_map<ValueDigest, const void*> addresses_;
  std::size_t referenced_bytes_ = 0;  // At the last removal.
  std::size_t added_bytes_ = 0;       // Since then.
};

}  // namespace epochgraph
