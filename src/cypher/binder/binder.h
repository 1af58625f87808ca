// The module's entry points: from query text to a BoundQuery, and from a request's parameters to
// the values that it indexes.
#pragma once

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

// Fails if `check` has values other than null, but none of a comparable type. `expression_values`
// are those of BoundQuery::compared_expressions; an absent one may have any type.
Status check_alternatives(const AlternativesCheck& check, std::span<const Value> parameters,
                          std::span<const std::optional<Value>> expression_values = {});

// Makes `value` the argument of kCheckComparableFunction. `types` gives the bits of
// ComparableTypes.
void wrap_in_check(Expression& value, Expression types, std::string_view description,
                   const Value& member_types = {});

}  // namespace epochgraph
