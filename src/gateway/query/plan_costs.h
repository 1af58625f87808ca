// Predicts the cost of a statement from the recent executions of the same text.
// See journal/design/query-admission.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/time.h"

namespace epochgraph {

enum class CostClass : std::uint8_t {
  kCheap,
  kUnknown,    // No execution of the plan has ended recently.
  kCostly,     // Below expensive_work_units, but above a tenth of it.
  kExpensive,  // Runs at low priority.
};

class PlanCosts {
 public:
  // The class of most recent executions, so that an occasional hub changes nothing.
  CostClass predict_cost(std::uint64_t text_hash) const;
  void record_cost(std::uint64_t text_hash, CostClass cost);
  // Returns true if one execution of a text that is predicted to be expensive may start at normal
  // priority. Otherwise the prediction could not fall while all low-priority slots are taken.
  bool try_begin_probe(std::uint64_t text_hash, MonotonicTime now);

 private:
  // Saturating counts of the executions of at least that class, minus the others.
  struct Balances {
    int costly = 0;
    int expensive = 0;
    MonotonicTime next_probe_time;
  };
  const Balances* find_balances(std::uint64_t text_hash) const;

  // When the first is full it replaces the second, which evicts the plans that were not used since.
  absl::flat_hash_map<std::uint64_t, Balances> recent_plans_;
  absl::flat_hash_map<std::uint64_t, Balances> older_plans_;
};

}  // namespace epochgraph
