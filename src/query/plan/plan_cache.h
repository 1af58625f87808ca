// Compiled plans by query text and catalog, with least-recently-used eviction.
// Threads: a cache and its plans stay on one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "model/catalog.h"
#include "query/query_settings.h"

namespace epochgraph {

// A pure function of the query text and the catalog, which it keeps alive. See query/plan/plan.h.
struct QueryPlan;
using QueryPlanPtr = std::shared_ptr<const QueryPlan>;

// A cryptographic hash of the query text.
using PlanFingerprint = std::array<std::uint64_t, 2>;

class PlanCache {
 public:
  explicit PlanCache(const QuerySettings& settings);

  // Compiles on a miss; a hit allocates nothing. Fails like compile_plan.
  Result<QueryPlanPtr> get_plan(std::string_view query_text, const CatalogPtr& catalog);
  // Each returns nullptr on a miss.
  QueryPlanPtr find_plan(std::string_view query_text, Epoch catalog_version);
  QueryPlanPtr find_plan(const PlanFingerprint& fingerprint, Epoch catalog_version);
  // Counts a compilation, and keeps its plan at least until the next one. The cache shrinks if
  // the process is low on memory.
  void record_compilation(const Result<QueryPlanPtr>& compiled);

  const QuerySettings& get_settings() const { return settings_; }
  std::size_t get_plan_count() const { return plans_.size(); }
  std::uint64_t get_compile_count() const { return compile_count_; }

 private:
  using Position = std::list<QueryPlanPtr>::iterator;

  const QueryPlanPtr& mark_used(Position position);
  void halve_cache();
  void evict_plans(std::size_t max_bytes);

  QuerySettings settings_;
  std::size_t used_bytes_ = 0;
  std::uint64_t compile_count_ = 0;
  std::list<QueryPlanPtr> plans_;  // Most recently used first.
  absl::flat_hash_map<std::pair<std::string_view, Epoch>, Position> by_text_;
  absl::flat_hash_map<std::pair<PlanFingerprint, Epoch>, Position> by_fingerprint_;
};

}  // namespace epochgraph
