// Runs a statement on worker threads, one slice at a time, because one of its evaluations is too
// long for the event loop (QueryExecution::needs_worker).
//
// A Value cannot be shared between threads. So the statement has its own plan and its own copy of
// the parameters, and each slice hands all of its state to a worker and back.
// Threads: the event loop's. Destroying the object cancels the statement, also from the handler.
#pragma once

#include <memory>
#include <string_view>

#include "io/event_loop.h"
#include "query/coordinator/query_execution.h"

namespace epochgraph {

class WorkerExecution {
 public:
  // Runs after each slice. It may use `execution` until it returns; the result refers to `plan`.
  using SliceHandler = absl::AnyInvocable<void(QueryExecution& execution, ExecutionState state,
                                               const QueryPlanPtr& plan)>;

  // `loop` outlives the object.
  WorkerExecution(EventLoop& loop, const QuerySettings& settings, const QueryPlanPtr& plan,
                  const Value& parameters, const QuerySnapshot& snapshot, SliceHandler handler);
  WorkerExecution(const WorkerExecution&) = delete;
  WorkerExecution& operator=(const WorkerExecution&) = delete;
  ~WorkerExecution();

  void add_reply(std::uint32_t request_id, std::string_view bytes);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace epochgraph
