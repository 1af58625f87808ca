#include "query/subrequest/value_ranges.h"

#include <algorithm>
#include <cmath>

namespace epochgraph {

void narrow_end(ValueRange& range, bool is_lower, const Scalar& bound, bool includes_bound) {
  const auto is_less = [](const Scalar& left, const Scalar& right) {
    return left.type == ScalarType::kFloat ? left.get_float() < right.get_float()
                                           : left.bits < right.bits;
  };
  Scalar& end = is_lower ? range.lower : range.upper;
  bool& includes_end = is_lower ? range.includes_lower : range.includes_upper;
  if (end.is_null() || (is_lower ? is_less(end, bound) : is_less(bound, end))) {
    end = bound;
    includes_end = includes_bound;
  } else if (!is_less(end, bound) && !is_less(bound, end)) {
    includes_end &= includes_bound;
  }
}

Narrowing narrow_range(ValueRange& range, ScalarType type, BinaryOperator comparison,
                       const Value& bound) {
  if (comparison == BinaryOperator::kNotEqual || comparison == BinaryOperator::kIn) {
    return Narrowing::kInexact;
  }
  if (bound.is_float() && std::isnan(bound.get_float())) return Narrowing::kEmpty;
  const std::optional<Scalar> scalar = convert_to_scalar(bound, type);
  const bool is_equality = comparison == BinaryOperator::kEqual;
  if (!scalar) {
    const bool is_numeric = type == ScalarType::kInt || type == ScalarType::kFloat;
    return is_numeric && bound.is_number() && !is_equality ? Narrowing::kInexact
                                                           : Narrowing::kEmpty;
  }
  const bool is_greater = comparison == BinaryOperator::kGreater;
  const bool is_less = comparison == BinaryOperator::kLess;
  const bool sets_lower = !is_less && comparison != BinaryOperator::kLessOrEqual;
  const bool sets_upper = !is_greater && comparison != BinaryOperator::kGreaterOrEqual;
  if (type == ScalarType::kString &&
      ((sets_lower && !range.lower.is_null()) || (sets_upper && !range.upper.is_null()))) {
    return Narrowing::kInexact;
  }
  if (sets_lower) narrow_end(range, true, *scalar, !is_greater);
  if (sets_upper) narrow_end(range, false, *scalar, !is_less);
  return Narrowing::kExact;
}

Narrowing narrow_range(ValueRange& range, ScalarType type, BinaryOperator comparison,
                       const Value& bound, Value& end) {
  if (comparison != BinaryOperator::kStartsWith)
    return narrow_range(range, type, comparison, bound);
  if (type != ScalarType::kString || !bound.is_string()) return Narrowing::kEmpty;
  narrow_range(range, type, BinaryOperator::kGreaterOrEqual, bound);
  // The least byte string above all that start with the prefix. It may be invalid UTF-8.
  const std::string_view prefix = bound.get_string();
  std::string successor(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!successor.empty()) {
    ++successor.back();
    end = Value::make_string(successor);
    narrow_range(range, type, BinaryOperator::kLess, end);
  }
  return Narrowing::kInexact;
}

bool narrow_to_sort_bound(ValueRange& range, ScalarType type, bool is_descending,
                          const Value& bound) {
  // A stored float is never NaN, which would sort after infinity.
  const bool is_float = type == ScalarType::kFloat;
  if (type != ScalarType::kInt && type != ScalarType::kTimestamp && !is_float) return false;
  const std::optional<Scalar> scalar = convert_to_scalar(bound, type);
  if (!scalar) return false;
  narrow_end(range, is_descending, *scalar, true);
  return true;
}

void add_sort_bound(std::vector<PropertyFilter>& filters, PropertyId property, ScalarType type,
                    bool is_descending, const Value& bound) {
  const auto filter = std::ranges::find(filters, property, &PropertyFilter::property);
  if (filter != filters.end()) {
    narrow_to_sort_bound(filter->range, type, is_descending, bound);
  } else if (ValueRange range; narrow_to_sort_bound(range, type, is_descending, bound)) {
    filters.push_back({property, range, is_descending});  // Null is the greatest value.
  }
}

ValueRange& find_or_add_range(std::vector<PropertyFilter>& filters, PropertyId property) {
  const auto filter = std::ranges::find(filters, property, &PropertyFilter::property);
  return filter != filters.end() ? filter->range : filters.emplace_back(property).range;
}

}  // namespace epochgraph
