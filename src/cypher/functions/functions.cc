#include "cypher/functions/functions.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include "base/query_isolation.h"
#include "cypher/functions/conversion.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

using FunctionTable = absl::flat_hash_map<std::string, FunctionDefinition>;

FunctionTable build_function_table() {
  FunctionTable table;
  for (const auto list_functions :
       {list_collection_functions, list_conversion_functions, list_graph_functions,
        list_math_functions, list_string_functions, list_temporal_functions}) {
    for (const FunctionDefinition& function : list_functions()) {
      table.emplace(absl::AsciiStrToLower(std::string(function.name)), function);
    }
  }
  return table;
}

}  // namespace

void FunctionContext::check_result_size(std::string_view function_name,
                                        std::size_t byte_count) const {
  check_value_size(byte_count);
  if (byte_count > max_range_bytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "the result of {} has {} bytes, which exceeds max_expression_steps", function_name,
                byte_count);
  }
  check_loop_time(byte_count);
  require_memory_for_value(byte_count);
}

void require_memory_for_value(std::size_t byte_count) {
  constexpr std::size_t kMinCheckedBytes = 1 << 20;
  // A string is copied once from the buffer in which it is built.
  if (byte_count >= kMinCheckedBytes) require_spare_memory(2 * byte_count);
}

const FunctionDefinition* find_function(std::string_view name) {
  static const FunctionTable* const kTable = new FunctionTable(build_function_table());
  const auto entry = kTable->find(absl::AsciiStrToLower(std::string(name)));
  return entry == kTable->end() ? nullptr : &entry->second;
}

Value call_function(const FunctionDefinition& function, std::span<const Value> arguments,
                    const FunctionContext& context) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const Value& argument = arguments[index];
    if (argument.is_null()) {
      if (!function.accepts_null) return {};
    } else if (!function.get_parameter_type(index).intersects(argument.get_type())) {
      if (Value integer = convert_whole_float(argument);
          function.get_parameter_type(index).intersects(integer.get_type())) {
        std::vector<Value> converted(arguments.begin(), arguments.end());
        converted[index] = std::move(integer);
        return call_function(function, converted, context);
      }
      throw_error(ErrorCode::kEvaluationError,
                  "type error: argument {} of {}() must be {}, but is {}", index + 1, function.name,
                  function.get_parameter_type(index).format_names(),
                  get_type_name(argument.get_type()));
    }
  }
  return function.implementation(arguments, context);
}

}  // namespace epochgraph
