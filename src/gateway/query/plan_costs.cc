#include "gateway/query/plan_costs.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxRecentPlanCount = 1024;
constexpr int kMinBalance = -32;
// Small, so that a plan that has become cheap soon regains its priority.
constexpr int kMaxBalance = 8;
constexpr int kMinExpensiveBalance = 3;
// Between the probes of one text, unless the last execution was not expensive.
constexpr Duration kProbeInterval = 250ms;

}  // namespace

const PlanCosts::Balances* PlanCosts::find_balances(std::uint64_t text_hash) const {
  for (const auto* plans : {&recent_plans_, &older_plans_}) {
    if (const auto entry = plans->find(text_hash); entry != plans->end()) return &entry->second;
  }
  return nullptr;
}

CostClass PlanCosts::predict_cost(std::uint64_t text_hash) const {
  const Balances* balances = find_balances(text_hash);
  if (balances == nullptr) return CostClass::kUnknown;
  if (balances->expensive >= kMinExpensiveBalance) return CostClass::kExpensive;
  return balances->costly > 0 ? CostClass::kCostly : CostClass::kCheap;
}

void PlanCosts::record_cost(std::uint64_t text_hash, CostClass cost) {
  const Balances* found = find_balances(text_hash);
  const Balances previous = found != nullptr ? *found : Balances();
  if (recent_plans_.size() >= kMaxRecentPlanCount) older_plans_ = std::exchange(recent_plans_, {});
  const auto update_balance = [&](int balance, CostClass min_cost) {
    return std::clamp(balance + (cost >= min_cost ? 1 : -1), kMinBalance, kMaxBalance);
  };
  recent_plans_[text_hash] = {
      update_balance(previous.costly, CostClass::kCostly),
      update_balance(previous.expensive, CostClass::kExpensive),
      cost == CostClass::kExpensive ? previous.next_probe_time : MonotonicTime()};
}

bool PlanCosts::try_begin_probe(std::uint64_t text_hash, MonotonicTime now) {
  const Balances* found = find_balances(text_hash);
  if (found == nullptr || now < found->next_probe_time) return false;
  recent_plans_[text_hash] = Balances{found->costly, found->expensive, now + kProbeInterval};
  return true;
}

}  // namespace epochgraph
