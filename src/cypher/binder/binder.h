// The module's entry points: from query text to a BoundQuery, and from a request's parameters to
// the values that it indexes.
#pragma once

#include <string_view>
#include <vector>

#include "base/result.h"
#include "cypher/binder/bound_query.h"
#include "model/schema.h"

namespace epochgraph {

// Parses and binds; a pure function of its arguments. Fails with kInvalidQuery (with the fields
// "line" and "column"), or with kLimitExceeded for a query that is too long or nested too deeply.
// The text may also call `extra_functions`, which outlive the result.
Result<BoundQuery> bind_query(std::string_view query_text, const Schema& schema,
                              const SyntaxLimits& limits = {},
                              std::span<const FunctionDefinition> extra_functions = {});

// Fails like bind_query, but only for causes that no schema can change.
Status check_query_syntax(std::string_view query_text, const SyntaxLimits& limits);

// `parameters` is a map, or null for none. Returns one value per query.parameter_names. Fails with
// kEvaluationError if one is missing or fails its ParameterCheck.
Result<std::vector<Value>> resolve_parameters(const BoundQuery& query, const Value& parameters);

}  // namespace epochgraph
