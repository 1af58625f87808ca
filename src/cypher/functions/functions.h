// The scalar functions. Subscripts, slices and map projections are bound to functions too.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cypher/binder/type_set.h"
#include "cypher/value/value.h"
#include "model/schema.h"

namespace epochgraph {

// Everything besides its arguments that a function may read.
struct FunctionContext {
  const Schema* schema = nullptr;
  Epoch epoch;
  TimestampMs epoch_time = 0;
  std::int64_t age_ms = 0;
  // The state of rand(), which mixes it with the epoch. Seed it differently per sub-request.
  mutable std::uint64_t random_state = 0;
  // range(), replace() and split() refuse a larger result before they build it.
  std::size_t max_range_bytes = ValueLimits().max_bytes;
  // Set on a gateway's event loop, and inside Evaluator::try_evaluate on a storage server.
  bool can_move_to_worker = false;

  // Call before building, or reading in one pass, a string or list of `byte_count`.
  void check_loop_time(std::size_t byte_count) const {
    constexpr std::size_t kMaxLoopBytes = 256 << 10;
    if (byte_count > kMaxLoopBytes && can_move_to_worker) [[unlikely]]
      throw LongEvaluation();
  }
  // Call before `function_name` builds a result that may be far larger than its arguments.
  void check_result_size(std::string_view function_name, std::size_t byte_count) const;
};

// Call before building a value of `byte_count`. See require_spare_memory.
void require_memory_for_value(std::size_t byte_count);

struct FunctionDefinition {
  using Implementation = Value (*)(std::span<const Value> arguments, const FunctionContext&);

  std::string_view name;
  // The accepted types of each parameter. A variadic function repeats the last.
  std::vector<TypeSet> parameter_types;
  TypeSet result_type;
  Implementation implementation = nullptr;
  std::uint8_t optional_parameter_count = 0;
  bool is_variadic = false;
  // False: the result is null if any argument is null.
  bool accepts_null = false;
  // If the first argument is a node, the caller must load it (see Value::find_node_data).
  bool needs_node_data = false;
  // The result differs between calls (rand()), so a call must not be hoisted or repeated.
  bool is_volatile = false;
  // The first non-null argument is the result (coalesce()), so later ones must not be evaluated.
  bool stops_at_non_null = false;
  // For the calls that a mapping adds to an expression. The result is a scalar or shares an
  // argument's memory, and the call costs no expression steps.
  bool shares_result = false;

  TypeSet get_parameter_type(std::size_t index) const {
    return parameter_types[std::min(index, parameter_types.size() - 1)];
  }
};

// Case-insensitive. Returns nullptr for an unknown name. Definitions are never destroyed.
const FunctionDefinition* find_function(std::string_view name);

// Checks the arguments' types and calls `function`. Throws ErrorException like an operator.
Value call_function(const FunctionDefinition& function, std::span<const Value> arguments,
                    const FunctionContext& context);

// The result of elementId(): unique text for a node or an edge, which need not be loaded.
std::string format_element_id(const Value& element);

}  // namespace epochgraph
