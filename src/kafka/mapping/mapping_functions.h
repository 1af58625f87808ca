// Where a mapping's expressions differ from a query's. A message has no declared types, and a null
// removes a stored value, so an absent field, a failed conversion and a comparison that can never
// match are errors. Errors are thrown as ErrorException.
#pragma once

#include <span>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// The variables' ids in every bound expression of a mapping.
enum MessageVariable : std::uint8_t {
  kKeyVariable,
  kValueVariable,
  kTimestampVariable,
  kHeadersVariable,
  kMessageVariableCount
};
inline constexpr std::array<std::string_view, kMessageVariableCount> kMessageVariableNames = {
    "key", "value", "timestamp", "headers"};

inline constexpr std::string_view kHasFunction = "has";
inline constexpr std::string_view kOptionalFunction = "optional";
inline constexpr std::string_view kUncheckedFunction = "unchecked";

// The code of the error of reading a field that has Debezium's placeholder.
inline constexpr ErrorCode kUnchangedValueCode = ErrorCode::kNotFound;

// Whether this thread's later reads of fields fail with that code. With nullopt, a read of a
// placeholder fails with kUnskippableCode.
void set_placeholder_checks(std::optional<bool> is_enabled);

// The three functions above, for the binder. add_runtime_checks replaces their calls.
std::span<const FunctionDefinition> list_mapping_functions();

bool is_call_of(const Expression& expression, std::string_view function_name);
// True for `subject.name` and `subject[key]`.
bool is_member_access(const Expression& expression);

// With `checks_time_units`, a datetime that is made from a number must pass check_time_unit.
// With `is_presence_test`, has() and optional() take a path that cannot be read as absent.
void add_runtime_checks(Expression& expression, bool checks_time_units, bool is_presence_test);

// Fails for the timestamps that a number in another unit gives.
void check_time_unit(TimestampMs timestamp);

}  // namespace epochgraph
