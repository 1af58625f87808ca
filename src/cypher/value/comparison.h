// The four relations on values that openCypher defines: equality, comparability, orderability and
// equivalence.
#pragma once

#include <bit>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>

#include "cypher/value/value.h"

namespace epochgraph {

// The work of this thread's comparisons of lists, maps and long strings. It only increases, and is
// no part of `thread_charged_work`; see ExecutionContext::charge_comparisons.
constinit inline thread_local std::int64_t thread_comparison_work = 0;

// The `=` operator. nullopt is Cypher's null.
std::optional<bool> test_equality(const Value& left, const Value& right);

// The basis of `<`, `<=`, `>` and `>=`: nullopt if they give null, unordered if they give false.
std::optional<std::partial_ordering> compare_values(const Value& left, const Value& right);

// The total order of ORDER BY, min() and max(): negative, zero or positive. Null is last.
int compare_for_ordering(const Value& left, const Value& right);
// Orders two equivalent values by what else distinguishes them: 1 before 1.0, -0.0 before 0.0, and
// the zones of one instant. It makes a result independent of the order in which rows arrive.
int compare_representations(const Value& left, const Value& right);

// For DISTINCT and grouping: like `=`, but null is equivalent to null and NaN to NaN.
inline bool are_equivalent(const Value& left, const Value& right) {
  if (left.has_same_bits(right)) return true;
  if (left.is_node() && right.is_node()) return left.get_node_key() == right.get_node_key();
  return !(left.is_int() && right.is_int()) && compare_for_ordering(left, right) == 0;
}

inline std::uint64_t combine_hashes(std::uint64_t seed, std::uint64_t word) {
  const auto product =
      static_cast<unsigned __int128>(std::rotl(seed, 23) ^ word ^ 0xa0761d6478bd642f) *
      kGoldenRatioBits;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}
// The part of hash_value that is not inline.
std::uint64_t hash_other_value(const Value& value);

// Equal for equivalent values, and the same in every process.
inline std::uint64_t hash_value(const Value& value) {
  if (value.is_node()) return value.get_node_key().get_hash();
  if (!value.is_int()) return hash_other_value(value);
  return combine_hashes(static_cast<std::uint64_t>(ValueType::kInt), value.get_int());
}

// Hash table functors for a Value or a row of values.
struct ValueHash {
  using is_transparent = void;
  std::size_t operator()(const Value& value) const { return hash_value(value); }
  std::size_t operator()(std::span<const Value> values) const;
};
struct ValueEquivalence {
  using is_transparent = void;
  bool operator()(const Value& left, const Value& right) const {
    return are_equivalent(left, right);
  }
  bool operator()(std::span<const Value> left, std::span<const Value> right) const;
};

}  // namespace epochgraph
