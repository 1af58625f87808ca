// The static type of an expression: the set of types that its non-null values may have.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>

#include "cypher/value/value.h"

namespace epochgraph {

// Any expression may also be null, so the empty set is the type of `null`.
class TypeSet {
 public:
  constexpr TypeSet() = default;
  constexpr TypeSet(ValueType type)
      : bits_(static_cast<std::uint16_t>((1U << static_cast<unsigned>(type)) & kAllBits)) {}
  static constexpr TypeSet from_bits(unsigned bits) {
    TypeSet types;
    types.bits_ = static_cast<std::uint16_t>(bits & kAllBits);
    return types;
  }

  constexpr std::uint16_t get_bits() const { return bits_; }
  constexpr bool is_empty() const { return bits_ == 0; }
  constexpr bool intersects(TypeSet other) const { return (bits_ & other.bits_) != 0; }
  constexpr bool is_subset_of(TypeSet other) const { return (bits_ & ~other.bits_) == 0; }
  constexpr bool operator==(const TypeSet&) const = default;
  // Such as "INTEGER or FLOAT".
  std::string format_names() const;

 private:
  static constexpr unsigned kAllBits = (1U << static_cast<unsigned>(ValueType::kNull)) - 1;
  std::uint16_t bits_ = 0;
};

constexpr TypeSet operator|(TypeSet left, TypeSet right) {
  return TypeSet::from_bits(left.get_bits() | right.get_bits());
}
constexpr TypeSet operator|(ValueType left, ValueType right) {
  return TypeSet(left) | TypeSet(right);
}
constexpr TypeSet operator&(TypeSet left, TypeSet right) {
  return TypeSet::from_bits(left.get_bits() & right.get_bits());
}

inline constexpr TypeSet kAnyType = TypeSet::from_bits(~0U);
inline constexpr TypeSet kNumberType = ValueType::kInt | ValueType::kFloat;
// The temporal types with a date, with a time of day, and with a time zone.
inline constexpr TypeSet kTypesWithDate =
    ValueType::kDateTime | ValueType::kLocalDateTime | ValueType::kDate;
inline constexpr TypeSet kTypesWithTime =
    ValueType::kDateTime | ValueType::kLocalDateTime | ValueType::kTime | ValueType::kLocalTime;
inline constexpr TypeSet kTypesWithZone = ValueType::kDateTime | ValueType::kTime;
inline constexpr TypeSet kTemporalType = kTypesWithDate | kTypesWithTime;
// What toString() accepts.
inline constexpr TypeSet kPrintableType =
    kNumberType | ValueType::kString | ValueType::kBool | kTemporalType | ValueType::kDuration;

}  // namespace epochgraph
