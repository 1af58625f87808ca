#include "bench/oracle/carried_payments.h"

#include <gtest/gtest.h>

#include "bench/payments/timeline.h"

namespace epochgraph::bench {
namespace {

constexpr TimestampMs kNow = 1'800'000'000'000;
constexpr std::uint64_t kPaymentId = kMinCarriedPaymentId + 1;

class CarriedPaymentsTest : public testing::Test {
 protected:
  // The card of kPaymentId is deleted at `delete_seq`.
  CarriedPayments apply_writes(std::vector<RequestWrite> writes, std::uint64_t delete_seq) {
    CarriedPayments carried(shape, scope, std::move(writes));
    carried.observe_event({Element::kCard, true, payment.from}, delete_seq);
    OracleGraph graph(shape.get_size(), scope);
    carried.apply_payments(3, graph);
    return carried;
  }
  OracleQuery make_query(CheckoutQuery kind, TimestampMs delay_ms = 0) const {
    return {kind, payment.from, kPaymentId, kNow + delay_ms, payment.to};
  }

  const GraphShape shape = Timeline{.scale = kMinScale, .profile = {true, 100, true}}.make_shape();
  const QueryScope scope{shape.get_size(), shape.get_profile()};
  const Event payment = make_carried_payment(shape, kPaymentId, kNow);
};

TEST_F(CarriedPaymentsTest, NeighboursInTheLogNarrowTheRaceWithADelete) {
  const std::vector<RequestWrite> writes = {{kPaymentId + 1, kNow, 1, 40, 60},
                                            {kPaymentId, kNow, 2, 0, 1000},
                                            {kPaymentId + 2, kNow, 3, 40, 60}};
  for (const std::uint64_t delete_seq : {40, 41, 60, 61}) {
    EXPECT_EQ(apply_writes(writes, delete_seq)
                  .is_answer_uncertain(make_query(CheckoutQuery::kCardHistory)),
              delete_seq > 40 && delete_seq <= 60)
        << "delete_seq " << delete_seq;
  }
}

TEST_F(CarriedPaymentsTest, UnacknowledgedPaymentAffectsOnlyTheWindowsThatContainIt) {
  using enum CheckoutQuery;
  const CarriedPayments carried = apply_writes({{kPaymentId, kNow}}, 0);
  EXPECT_TRUE(carried.is_answer_uncertain(make_query(kMerchantDistinctCards, kMinuteMs - 1)));
  EXPECT_FALSE(carried.is_answer_uncertain(make_query(kMerchantDistinctCards, kMinuteMs)));
  EXPECT_TRUE(carried.is_answer_uncertain(make_query(kMerchantMonthlyCards, kMinuteMs)));
}

}  // namespace
}  // namespace epochgraph::bench
