#include "query/plan/plan_cache.h"

#include <algorithm>
#include <utility>

#include "base/query_isolation.h"
#include "query/planner/planner.h"

namespace epochgraph {
namespace {

// Every event loop has a cache, and running queries need the same memory. So a cache grows only
// while this many times its size is spare.
constexpr std::size_t kHeadroomFactor = 4;
// Keeps the plans of a checkout however little memory is spare.
constexpr std::size_t kMinRetainedBytes = 2 << 20;

}  // namespace

PlanCache::PlanCache(const QuerySettings& settings) : settings_(settings) {}

Result<QueryPlanPtr> PlanCache::get_plan(std::string_view query_text, const CatalogPtr& catalog) {
  if (QueryPlanPtr cached = find_plan(query_text, catalog->version)) return cached;
  Result<QueryPlanPtr> compiled = compile_plan(query_text, catalog, settings_);
  record_compilation(compiled);
  return compiled;
}

void PlanCache::record_compilation(const Result<QueryPlanPtr>& compiled) {
  ++compile_count_;
  // Otherwise the caches could keep the memory that every new text is refused for.
  if (!compiled && compiled.get_error().code == ErrorCode::kThrottled) halve_cache();
  if (!compiled) return;
  const QueryPlan& plan = **compiled;
  const Epoch version = plan.catalog->version;
  if (find_plan(plan.text, version)) return;
  plans_.push_front(*compiled);
  by_text_[{plan.text, version}] = plans_.begin();
  by_fingerprint_[{plan.fingerprint, version}] = plans_.begin();
  used_bytes_ += plan.byte_size;
  evict_plans(static_cast<std::size_t>(settings_.plan_cache_bytes));
  if (used_bytes_ > kMinRetainedBytes &&
      !run_isolated([&] { require_spare_memory(plan.byte_size, kHeadroomFactor * used_bytes_); })) {
    halve_cache();
  }
}

void PlanCache::halve_cache() { evict_plans(std::max(used_bytes_ / 2, kMinRetainedBytes)); }

QueryPlanPtr PlanCache::find_plan(std::string_view query_text, Epoch catalog_version) {
  const auto cached = by_text_.find(std::pair(query_text, catalog_version));
  return cached == by_text_.end() ? nullptr : mark_used(cached->second);
}

QueryPlanPtr PlanCache::find_plan(const PlanFingerprint& fingerprint, Epoch catalog_version) {
  const auto cached = by_fingerprint_.find(std::pair(fingerprint, catalog_version));
  return cached == by_fingerprint_.end() ? nullptr : mark_used(cached->second);
}

const QueryPlanPtr& PlanCache::mark_used(Position position) {
  plans_.splice(plans_.begin(), plans_, position);
  return *position;
}

void PlanCache::evict_plans(std::size_t max_bytes) {
  while (used_bytes_ > max_bytes && plans_.size() > 1) {
    const QueryPlan& plan = *plans_.back();
    by_text_.erase(std::pair(std::string_view(plan.text), plan.catalog->version));
    by_fingerprint_.erase(std::pair(plan.fingerprint, plan.catalog->version));
    used_bytes_ -= plan.byte_size;
    plans_.pop_back();
  }
}

}  // namespace epochgraph
