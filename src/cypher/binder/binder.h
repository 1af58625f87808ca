// The module's entry points: from query text to a BoundQuery, and from a request's parameters to
// the values that it indexes.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cypher/binder/bound_query.h"
#include "model/schema.h"

namespace epochgraph {

// Parses and binds; a pure function of its arguments. Fails with kInvalidQuery (with the fields
// "line" and "column"), or with kLimitExceeded for a query that is too long or nested too deeply.
Result<BoundQuery> bind_query(std::string_view query_text, const Schema& schema,
                              const SyntaxLimits& limits = {});

// Fails like bind_query, but only for causes that no schema can change.
Status check_query_syntax(std::string_view query_text, const SyntaxLimits& limits);

// `parameters` is a map, or null for none. Returns one value per query.parameter_names. Fails with
// kEvaluationError if one is missing or fails its ParameterCheck.
Result<std::vector<Value>> resolve_parameters(const BoundQuery& query, const Value& parameters);

// The value of BoundQuery::compared_expressions[index], or null if its evaluation fails. With
// `is_step_limited`, it may take only a number of steps that is linear in the parameters' size.
using ComparedValueReader =
    absl::FunctionRef<const Value*(std::size_t index, bool is_step_limited)>;

// Fails if values other than null pass the guards of `check`, but none has a comparable type.
// Expensive guards are evaluated only if no value at all has such a type. Passes if the
// evaluation of a guard fails; with `check.is_derived`, the guards are then ignored.
Status check_alternatives(const AlternativesCheck& check, std::span<const Value> parameters,
                          ComparedValueReader read_value);

// Makes `value` the argument of kCheckComparableFunction. `types` gives the bits of
// ComparableTypes.
void wrap_in_check(Expression& value, Expression types, std::string_view description,
                   const Value& member_types = {});

}  // namespace epochgraph
