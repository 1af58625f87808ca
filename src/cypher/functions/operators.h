// The operators of the query language. All throw ErrorException: kEvaluationError for a type
// error, an overflow or a division by zero, and kLimitExceeded for an oversized result.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "cypher/value/value.h"
#include "model/schema.h"

namespace epochgraph {

enum class UnaryOperator : std::uint8_t { kNot, kNegate, kPlus, kIsNull, kIsNotNull };

// AND and OR short-circuit, so the evaluator implements them, with convert_to_truth.
enum class BinaryOperator : std::uint8_t {
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kModulo,
  kPower,
  kXor,
  kIn,
  kStartsWith,
  kEndsWith,
  kContains,
  kMatchesRegex,
};

inline bool is_ordering_comparison(BinaryOperator binary_operator) {
  return binary_operator >= BinaryOperator::kLess &&
         binary_operator <= BinaryOperator::kGreaterOrEqual;
}
inline bool is_string_comparison(BinaryOperator binary_operator) {
  return binary_operator >= BinaryOperator::kStartsWith;
}

// The operator as it is written in a query.
std::string_view get_operator_text(UnaryOperator unary_operator);
std::string_view get_operator_text(BinaryOperator binary_operator);

Value apply_operator(UnaryOperator unary_operator, const Value& operand);
Value apply_operator(BinaryOperator binary_operator, const Value& left, const Value& right);

// Converts a predicate's result: nullopt for null. Throws for anything but a boolean or null.
std::optional<bool> convert_to_truth(const Value& value);
inline Value make_truth_value(std::optional<bool> truth) {
  return truth ? Value::make_bool(*truth) : Value();
}

// `subject.name` for null, a map, a loaded node, an edge, a datetime or a duration. `id` is a
// property of nodes and edges. A property that the label or edge type lacks is null.
Value get_property(const Value& subject, std::string_view name, const Schema& schema);

// The elements that a comprehension, quantifier or reduce() iterates over. Throws unless `list` is
// a list; the caller handles null first.
std::span<const Value> get_list_elements(const Value& list);

enum class Quantifier : std::uint8_t { kAll, kAny, kNone, kSingle };

// Folds the predicate results of all(), any(), none() or single().
class QuantifierState {
 public:
  explicit QuantifierState(Quantifier quantifier) : quantifier_(quantifier) {}
  // Returns true once further elements cannot change the result.
  bool add_result(std::optional<bool> truth);
  Value get_result() const;

 private:
  bool is_decided() const;

  Quantifier quantifier_;
  std::size_t true_count_ = 0;
  bool has_false_ = false;
  bool has_null_ = false;
};

// Converts the operand of SKIP or LIMIT, named by `clause_name`: a non-negative integer.
std::uint64_t convert_to_row_count(const Value& value, std::string_view clause_name);

// The endpoint of `edge` that is not `node`, or `node` for a self-loop.
const Value& get_opposite_node(const Value& edge, const Value& node);

// Throws kEvaluationError unless `value` has the type `expected`.
void require_type(const Value& value, ValueType expected);

}  // namespace epochgraph
