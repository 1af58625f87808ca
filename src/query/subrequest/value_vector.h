// One value per edge of a block, and the operators that run over all of them in one loop. They
// raise no error: a lane in which the row's own evaluation might raise one becomes kUnsupported.
#pragma once

#include <array>
#include <cstdint>

#include "cypher/functions/operators.h"

namespace epochgraph {

inline constexpr std::size_t kMaxLaneCount = 160;
using LaneMask = std::array<std::uint8_t, kMaxLaneCount>;  // Each element is 0 or 1.

struct ValueVector {
  // Bits, so that `types` can be a set.
  enum Type : std::uint8_t {
    kNull = 1,
    kUnsupported = 3,  // Includes kNull, so that both propagate in the same way.
    kBool = 4,
    kInt = 8,
    kFloat = 16,
    kDateTime = 32,  // In UTC.
    kOpaque = 64,    // Any other value. Within one vector, equal bits imply equal values.
  };
  struct Lane {
    static Lane from_value(const Value& value);
    // kNull for a type that has no Scalar.
    static ScalarType get_scalar_type(unsigned type);

    std::uint8_t type = kNull;
    std::int64_t bits = 0;  // As Scalar::bits.
  };

  // The types other than kNull and kUnsupported.
  unsigned get_value_types() const { return types & ~unsigned{kUnsupported}; }
  bool has_unsupported_lane() const { return (types & kUnsupported) == kUnsupported; }
  // Requires that the lane is neither kUnsupported nor kOpaque.
  Value get_value(std::size_t lane) const {
    return Value::from_scalar({Lane::get_scalar_type(lane_types[lane]), bits[lane], {}});
  }
  // Sets `types` from the lanes.
  void collect_types();

  std::size_t size = 0;
  unsigned types = 0;  // The union of `lane_types`.
  // The bits of kOpaque lanes mean nothing in the vectors of other blocks.
  bool has_local_bits = false;
  std::array<std::uint8_t, kMaxLaneCount> lane_types;
  std::array<std::int64_t, kMaxLaneCount> bits;  // Unspecified for kNull and kUnsupported.
};

// All vectors of a call have the same size, and `result` is none of the operands. The functions
// that return bool do nothing and return false if they have no loop for the operands' types.
bool try_apply_operator(UnaryOperator unary_operator, const ValueVector& operand,
                        ValueVector& result);
bool try_apply_operator(BinaryOperator binary_operator, const ValueVector& left,
                        const ValueVector& right, ValueVector& result);
bool try_convert_to_floats(const ValueVector& operand, ValueVector& result);
bool try_compute_absolute_values(const ValueVector& operand, ValueVector& result);
// AND if `deciding_truth` is false, and otherwise OR.
bool try_connect_truths(bool deciding_truth, const ValueVector& left, const ValueVector& right,
                        ValueVector& result);
// CASE WHEN `condition` THEN `chosen` ELSE `fallback` END.
bool try_choose_lanes(const ValueVector& condition, const ValueVector& chosen,
                      const ValueVector& fallback, ValueVector& result);
bool try_coalesce_lanes(const ValueVector& first, const ValueVector& second, ValueVector& result);
// Deactivates the lanes in which `condition` is not true. Returns false, and leaves `active_lanes`
// unspecified, if it is neither a boolean nor null in an active lane.
bool try_filter_lanes(const ValueVector& condition, LaneMask& active_lanes);

}  // namespace epochgraph
