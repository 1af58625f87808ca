#include "gateway/status/withdrawal_rule.h"

#include <gmock/gmock.h>

#include <vector>

namespace epochgraph {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WithdrawalRuleTest : public testing::Test {
 protected:
  // Lets all gateways decide at once until none changes. Returns the indexes of the withdrawn ones.
  std::vector<std::size_t> apply_delays(const std::vector<int>& delays_ms) {
    gateways.resize(delays_ms.size(), {.is_ready = true});
    for (std::size_t index = 0; index < gateways.size(); ++index)
      gateways[index].report.delay = delays_ms[index] * 1ms;
    std::vector<std::size_t> indexes;
    for (int round = 0; round < 10; ++round) {
      const std::vector<std::size_t> previous_indexes = std::exchange(indexes, run_round());
      if (round > 0 && indexes == previous_indexes) return indexes;
    }
    ADD_FAILURE() << "the gateways still change after 10 rounds";
    return indexes;
  }

  std::vector<std::size_t> run_round() {
    std::vector<std::size_t> indexes;
    const std::vector<GatewayState> previous_gateways = gateways;
    for (std::size_t index = 0; index < gateways.size(); ++index) {
      std::vector<GatewayState> others = previous_gateways;
      others.erase(others.begin() + static_cast<std::ptrdiff_t>(index));
      const bool is_withdrawn = should_withdraw(gateways[index].report, others);
      gateways[index] = {{gateways[index].report.delay, is_withdrawn}, !is_withdrawn};
      if (is_withdrawn) indexes.push_back(index);
    }
    EXPECT_LE(indexes.size(), gateways.size() / 3);
    return indexes;
  }

  std::vector<GatewayState> gateways;
};

TEST_F(WithdrawalRuleTest, NeedsThreeGatewaysAndALargeDifference) {
  EXPECT_THAT(apply_delays({0, 100}), IsEmpty());
  EXPECT_THAT(apply_delays({0, 0, 2}), IsEmpty());
  EXPECT_THAT(apply_delays({40, 50, 64}), IsEmpty());
  EXPECT_THAT(apply_delays({0, 90, 100}), IsEmpty());
  EXPECT_THAT(apply_delays({40, 50, 90}), ElementsAre(2));
}

TEST_F(WithdrawalRuleTest, ReturnsOnlyWellBelowTheThreshold) {
  EXPECT_THAT(apply_delays({10, 10, 15}), IsEmpty());
  EXPECT_THAT(apply_delays({10, 10, 16}), ElementsAre(2));
  EXPECT_THAT(apply_delays({10, 10, 13}), ElementsAre(2));
  EXPECT_THAT(apply_delays({10, 10, 11}), IsEmpty());
}

TEST_F(WithdrawalRuleTest, OnlyAMuchSlowerGatewayDisplacesAnotherFromTheSlowestThird) {
  EXPECT_THAT(apply_delays({1, 1, 1, 1, 1, 20, 30, 40}), ElementsAre(6, 7));
  EXPECT_THAT(apply_delays({1, 1, 1, 1, 1, 35, 30, 40}), ElementsAre(6, 7));
  EXPECT_THAT(apply_delays({1, 1, 1, 1, 1, 60, 30, 40}), ElementsAre(5, 7));
}

TEST_F(WithdrawalRuleTest, CountsSilentAndUnreadyGateways) {
  const GatewayState healthy{{1ms}, true};
  EXPECT_TRUE(should_withdraw({50ms}, std::array{healthy, healthy}));
  EXPECT_FALSE(should_withdraw({50ms, true}, std::array{healthy, GatewayState{{1ms}, false}}));
  EXPECT_FALSE(should_withdraw({50ms, true}, std::array{healthy, GatewayState{{}, true}}));
  EXPECT_FALSE(should_withdraw({50ms}, {}));
}

TEST(SiteOverloadTest, NeedsHalfOfTheReadyGateways) {
  const GatewayState healthy{{1ms}, true};
  const GatewayState overloaded{{.delay = 1ms, .is_overloaded = true}, true};
  const GatewayState withdrawn{{.delay = 50ms, .is_withdrawn = true, .is_overloaded = true}, true};
  EXPECT_FALSE(is_site_overloaded(std::array{overloaded, healthy, healthy}));
  EXPECT_FALSE(is_site_overloaded(std::array{withdrawn, healthy, healthy}));
  EXPECT_FALSE(is_site_overloaded(std::array{withdrawn}));
  EXPECT_TRUE(is_site_overloaded(std::array{withdrawn, overloaded, healthy}));
  EXPECT_TRUE(is_site_overloaded(std::array{healthy, overloaded, overloaded}));
}

}  // namespace
}  // namespace epochgraph
