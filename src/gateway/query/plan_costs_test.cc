#include "gateway/query/plan_costs.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(PlanCostsTest, PredictionFollowsMostRecentExecutions) {
  PlanCosts costs;
  EXPECT_EQ(costs.predict_cost(1), CostClass::kUnknown);
  for (const CostClass cost : {CostClass::kExpensive, CostClass::kCostly, CostClass::kCheap}) {
    for (int index = 0; index < 20; ++index) costs.record_cost(1, cost);
    EXPECT_EQ(costs.predict_cost(1), cost);
  }
  for (int index = 0; index < 5; ++index) costs.record_cost(1, CostClass::kExpensive);
  EXPECT_EQ(costs.predict_cost(1), CostClass::kCheap);
}

TEST(PlanCostsTest, EvictsOnlyUnusedPlans) {
  PlanCosts costs;
  for (std::uint64_t text_hash = 1; text_hash < 10'000; ++text_hash) {
    if (text_hash % 500 == 1) costs.record_cost(0, CostClass::kCheap);
    costs.record_cost(text_hash, CostClass::kCostly);
    ASSERT_EQ(costs.predict_cost(0), CostClass::kCheap);
  }
  EXPECT_EQ(costs.predict_cost(1), CostClass::kUnknown);
}

}  // namespace
}  // namespace epochgraph
