// The `=~` operator: Java's regular expressions, matched in linear time by RE2.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <string_view>

#include "base/work_budget.h"

namespace epochgraph {

// The right to run a match whose worst case takes seconds. The queries of a process run one such
// match at a time, and leave the other workers free.
class LongMatchSlot {
 public:
  // Waits up to a second for the slot, and then throws kThrottled.
  LongMatchSlot();
  ~LongMatchSlot();
  LongMatchSlot(const LongMatchSlot&) = delete;
  LongMatchSlot& operator=(const LongMatchSlot&) = delete;
};

// Until the scope ends, a slow match on this thread throws kCancelled soon after `is_cancelled` is
// set. `is_cancelled` outlives the scope.
class MatchCancellationScope {
 public:
  explicit MatchCancellationScope(const std::atomic<bool>& is_cancelled);
  ~MatchCancellationScope();
  MatchCancellationScope(const MatchCancellationScope&) = delete;
  MatchCancellationScope& operator=(const MatchCancellationScope&) = delete;
};

// True if `pattern` matches all of `text`. Throws kEvaluationError for an invalid pattern, and
// wherever RE2 cannot give Java's answer.
bool match_regex(std::string_view text, std::string_view pattern);

// Compiles `pattern` for the following match_regex on this thread. Passes the estimated work of the
// compilation and of the match to `charge_work` before each, so that it can throw. With
// `is_on_event_loop`, throws LongEvaluation instead of compiling a large program.
void prepare_regex_match(std::string_view text, std::string_view pattern, bool is_on_event_loop,
                         absl::FunctionRef<void(WorkBudget)> charge_work);

// The cost of compiling `pattern`, in instructions. It is the same whether or not a cache has it.
std::size_t measure_regex_compilation(std::string_view pattern);

}  // namespace epochgraph
