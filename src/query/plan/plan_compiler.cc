#include "query/plan/plan_compiler.h"

#include "base/compilation_memory.h"
#include "base/query_isolation.h"
#include "cypher/binder/binder.h"
#include "query/execution/execution_context.h"
#include "query/planner/planner.h"

namespace epochgraph {
namespace {

// Short texts share a hand-over to the worker.
constexpr std::size_t kBytesPerTask = 32 << 10;

Compilation compile_text(std::string_view text, const CatalogPtr& catalog,
                         const QuerySettings& settings, bool has_memory_grant) {
  Compilation result{compile_plan(text, catalog, settings, has_memory_grant)};
  if (result.plan || result.plan.get_error().code != ErrorCode::kInvalidQuery) return result;
  const Status status = run_isolated([&] {
    const CompilationMemoryScope memory_scope(static_cast<std::size_t>(settings.max_memory_bytes),
                                              has_memory_grant ? kMemoryGrantBytes : 0);
    get_or_throw(check_query_syntax(text, settings.get_syntax_limits()));
  });
  result.may_need_newer_schema = status.is_ok();
  if (!status && status.get_error().code == ErrorCode::kThrottled) result.plan = status.get_error();
  return result;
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
  if (QueryPlanPtr cached = cache_.find_plan(text, catalog->version)) return {std::move(cached)};
  Compilation result = compile_text(text, catalog, cache_.get_settings(), has_memory_grant);
  cache_.record_compilation(result.plan);
  return result;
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
          job->result = compile_text(job->text, job->catalog, settings, job->has_memory_grant);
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
