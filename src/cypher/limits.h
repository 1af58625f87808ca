// The configurable limits of the language. Exceeding one fails with kLimitExceeded.
#pragma once

#include <cstddef>

namespace epochgraph {

// Upper bounds of the depth limits, and their defaults: recursive code must fit on the stack.
// Binding at most triples the depth of an expression.
inline constexpr std::size_t kMaxExpressionDepth = 200;
inline constexpr std::size_t kMaxValueDepth = 128;

struct SyntaxLimits {
  std::size_t max_query_bytes = 256 << 10;
  std::size_t max_expression_depth = kMaxExpressionDepth;  // Nested subqueries included.
};

struct ValueLimits {
  std::size_t max_bytes = std::size_t{256} << 20;  // Below 2^32.
  std::size_t max_depth = kMaxValueDepth;
};

// Thrown instead of starting work that is too long for an event loop. A storage server then sends
// the row to the gateway. A gateway starts the statement again on a worker thread, where this is
// never thrown.
struct LongEvaluation {};

// Applies `limits` to every Value that this thread constructs, until the scope ends. Outside any
// scope the defaults apply. A scope must not outlive the event loop task that created it.
class ValueLimitScope {
 public:
  explicit ValueLimitScope(const ValueLimits& limits) : previous_limits_(current_limits_) {
    current_limits_ = limits;
  }
  ValueLimitScope(const ValueLimitScope&) = delete;
  ValueLimitScope& operator=(const ValueLimitScope&) = delete;
  ~ValueLimitScope() { current_limits_ = previous_limits_; }

  static const ValueLimits& get_limits() { return current_limits_; }

 private:
  static inline constinit thread_local ValueLimits current_limits_;
  ValueLimits previous_limits_;
};

}  // namespace epochgraph
