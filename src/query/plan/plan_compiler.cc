#include "query/plan/plan_compiler.h"

#include "base/query_isolation.h"
#include "cypher/binder/binder.h"
#include "query/execution/execution_context.h"
#include "query/planner/planner.h"

namespace epochgraph {
namespace {

// Short texts share a hand-over to the worker.
constexpr std::size_t kBytesPerTask = 32 << 10;

Compilation describe_result(Result<QueryPlanPtr> plan, std::string_view text,
                            const QuerySettings& settings) {
  const bool may_need_newer_schema = !plan && plan.get_error().code == ErrorCode::kInvalidQuery &&
                                     check_query_syntax(text, settings.get_syntax_limits()).is_ok();
  return {std::move(plan), may_need_newer_schema};
}

// A plan outlives its eviction from the cache while its query waits, so the cache's limit does not
// bound the plans' memory.
Status check_plan_memory(bool has_memory_grant) {
  return has_memory_grant ? Status()
                          : run_isolated([] { require_spare_memory(kMemoryGrantBytes); });
}

}  // namespace

std::size_t compute_max_inline_bytes(const Schema& schema) {
  constexpr std::size_t kSmallSchemaSize = 256;
  std::size_t schema_size = schema.labels.size();
  for (const auto& edge_type : schema.edge_types) schema_size += edge_type.endpoints.size();
  return kMaxInlineCompileBytes * kSmallSchemaSize / std::max(schema_size, kSmallSchemaSize);
}

Compilation PlanCompiler::compile_inline(std::string_view text, const CatalogPtr& catalog,
                                         bool has_memory_grant) {
  if (const Status status = check_plan_memory(has_memory_grant); !status)
    return {status.get_error()};
  return describe_result(cache_.get_plan(text, catalog), text, cache_.get_settings());
}

void PlanCompiler::compile_on_worker(std::string_view text, const CatalogPtr& catalog,
                                     MonotonicTime deadline, Callback callback,
                                     bool has_memory_grant) {
  if (const auto found = jobs_.find(std::pair(text, catalog->version)); found != jobs_.end()) {
    found->second->deadline = std::max(found->second->deadline, deadline);
    found->second->callbacks.push_back(std::move(callback));
    return;
  }
  JobQueue& queue = text.size() > kBytesPerTask ? long_queue_ : short_queue_;
  Job& job = *queue.jobs.emplace_back(
      std::make_unique<Job>(Job{std::string(text), catalog, deadline, has_memory_grant}));
  job.callbacks.push_back(std::move(callback));
  jobs_[{job.text, catalog->version}] = &job;
  if (!queue.is_busy) start_jobs(queue);
}

void PlanCompiler::start_jobs(JobQueue& queue) {
  queue.is_busy = !queue.jobs.empty();
  if (!queue.is_busy) return;
  const auto jobs = std::make_shared<JobList>();
  for (std::size_t byte_count = 0; !queue.jobs.empty() && byte_count < kBytesPerTask;
       queue.jobs.pop_front()) {
    Job& job = *jobs->emplace_back(std::move(queue.jobs.front()));
    job.is_expired = loop_.get_time() >= job.deadline;
    if (job.is_expired) {
      job.result.plan = make_error(ErrorCode::kDeadlineExceeded,
                                   "the timeout elapsed while other long queries were compiled");
      // A request that joined from now on would share a timeout that is not its own.
      jobs_.erase(std::pair(std::string_view(job.text), job.catalog->version));
    } else {
      byte_count += job.text.size();
    }
  }
  loop_.run_on_worker(
      WorkerQueue::kQuery,
      [jobs, settings = cache_.get_settings()] {
        for (const std::unique_ptr<Job>& job : *jobs) {
          if (job->is_expired) continue;
          const Status status = check_plan_memory(job->has_memory_grant);
          job->result = describe_result(
              status ? compile_plan(job->text, job->catalog, settings) : status.get_error(),
              job->text, settings);
        }
      },
      [this, jobs, &queue] {
        start_jobs(queue);
        finish_jobs(*jobs);
      });
}

void PlanCompiler::finish_jobs(const JobList& jobs) {
  for (const std::unique_ptr<Job>& job : jobs) {
    if (!job->is_expired) {
      jobs_.erase(std::pair(std::string_view(job->text), job->catalog->version));
      cache_.record_compilation(job->result.plan);
    }
    for (Callback& callback : job->callbacks) callback(job->result);
  }
}

}  // namespace epochgraph
