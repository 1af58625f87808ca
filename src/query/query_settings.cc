#include "query/query_settings.h"

#include <tuple>

namespace epochgraph {

Status QuerySettings::validate_settings() const {
  using Range = std::tuple<std::string_view, std::int64_t, std::int64_t, std::int64_t>;
  // The lower bounds admit the values that the engine itself builds, such as lists of paths.
  for (const auto& [name, value, min, max] : {
           Range{"max_query_bytes", max_query_bytes, 1, 16 << 20},
           Range{"max_expression_depth", max_expression_depth, 8, kMaxExpressionDepth},
           Range{"max_event_loop_steps", max_event_loop_steps, 0, 1 << 30},
           Range{"max_value_bytes", max_value_bytes, 1 << 20, std::int64_t{2} << 30},
           Range{"max_value_depth", max_value_depth, 8, kMaxValueDepth},
       }) {
    if (value < min || value > max) {
      return make_error(ErrorCode::kInvalidRequest, "setting {} must be from {} to {}, not {}",
                        name, min, max, value);
    }
  }
  return {};
}

}  // namespace epochgraph
