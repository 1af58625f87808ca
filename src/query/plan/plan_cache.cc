#include "query/plan/plan_cache.h"

#include <utility>
#include "query/planner/planner.h"

namespace epochgraph {

PlanCache::PlanCache(const QuerySettings& settings) : settings_(settings) {}

Result<QueryPlanPtr> PlanCache::get_plan(std::string_view query_text, const CatalogPtr& catalog) {
  if (QueryPlanPtr cached = find_plan(query_text, catalog->version)) return cached;
  Result<QueryPlanPtr> compiled = compile_plan(query_text, catalog, settings_);
  record_compilation(compiled);
  return compiled;
}

void PlanCache::record_compilation(const Result<QueryPlanPtr>& compiled) {
  ++compile_count_;
  if (!compiled) return;
  const QueryPlan& plan = **compiled;
  const Epoch version = plan.catalog->version;
  if (find_plan(plan.text, version)) return;
  plans_.push_front(*compiled);
  by_text_[{plan.text, version}] = plans_.begin();
  by_fingerprint_[{plan.fingerprint, version}] = plans_.begin();
  used_bytes_ += plan.byte_size;
  evict_plans();
}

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

void PlanCache::evict_plans() {
  while (std::cmp_greater(used_bytes_, settings_.plan_cache_bytes) && plans_.size() > 1) {
    const QueryPlan& plan = *plans_.back();
    by_text_.erase(std::pair(std::string_view(plan.text), plan.catalog->version));
    by_fingerprint_.erase(std::pair(plan.fingerprint, plan.catalog->version));
    used_bytes_ -= plan.byte_size;
    plans_.pop_back();
  }
}

}  // namespace epochgraph
