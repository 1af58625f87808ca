// Compiles long query texts on a worker thread, so that the event loop keeps its deadlines, and
// adds the plans to a cache. It uses one worker at a time for the longest texts and one for the
// others, and requests for one text share the result.
// Threads: the event loop's. Ownership: the constructor's arguments outlive the compiler.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "query/plan/plan_cache.h"

namespace epochgraph {

// Compiling this much text takes about a millisecond at most (journal/design/deadlines.md).
inline constexpr std::size_t kMaxInlineCompileBytes = 2048;

// The text that may be compiled on an event loop. It is below kMaxInlineCompileBytes for a large
// schema, since each pattern element may visit all of its labels and endpoint pairs.
std::size_t compute_max_inline_bytes(const Schema& schema);

struct Compilation {
  Result<QueryPlanPtr> plan = QueryPlanPtr();
  // The plan failed with kInvalidQuery although the syntax is valid; another schema may accept it.
  bool may_need_newer_schema = false;
};

class PlanCompiler {
 public:
  using Callback = absl::AnyInvocable<void(const Compilation&)>;

  PlanCompiler(EventLoop& loop, PlanCache& cache) : loop_(loop), cache_(cache) {}

  // See compile_plan for `has_memory_grant`.
  Compilation compile_inline(std::string_view text, const CatalogPtr& catalog,
                             bool has_memory_grant);
  // `callback` runs in a later task. It gets kDeadlineExceeded if the compilation could not start
  // before `deadline`.
  void compile_on_worker(std::string_view text, const CatalogPtr& catalog, MonotonicTime deadline,
                         Callback callback, bool has_memory_grant = true);

 private:
  // While a worker compiles, it owns `result` and reads `text` and `catalog`.
  struct Job {
    std::string text;
    CatalogPtr catalog;
    MonotonicTime deadline;        // The latest of any callback.
    bool has_memory_grant = true;  // That of the first callback.
    std::vector<Callback> callbacks;
    bool is_expired = false;
    Compilation result;
  };

  using JobList = std::vector<std::unique_ptr<Job>>;

  struct JobQueue {
    std::deque<std::unique_ptr<Job>> jobs;
    bool is_busy = false;
  };

  void start_jobs(JobQueue& queue);
  void finish_jobs(const JobList& jobs);

  EventLoop& loop_;
  PlanCache& cache_;
  JobQueue short_queue_;
  JobQueue long_queue_;
  absl::flat_hash_map<std::pair<std::string_view, Epoch>, Job*> jobs_;
};

}  // namespace epochgraph
