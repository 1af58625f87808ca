#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <simdjson.h>

#include "bench/oracle/oracle_graph.h"
#include "bench/oracle/row_comparison.h"
#include "bench/oracle/sample_checker.h"

namespace epochgraph::bench {
namespace {

using enum CheckoutQuery;
using enum Element;

constexpr TimestampMs kNow = 1'800'000'000'000;
constexpr Profile kCheckout = {true, 100, true};

// Card 0 is the one that is scored. Account 0 owns it. $merchant is merchant 3.
class OracleGraphTest : public testing::Test {
 protected:
  explicit OracleGraphTest(const Profile& profile = {}) : scope_(GraphSize(kMinScale), profile) {
    graph_.apply_event({kOwns, false, 0, 0});
  }

  void add_usage(Element element, std::uint32_t from, std::uint32_t device, TimestampMs age = 0) {
    graph_.apply_event({element, false, from, device, 0, kNow - age});
  }
  void add_transfer(std::uint32_t from, std::uint32_t to, TimestampMs age, int amount = 1) {
    graph_.apply_event({kSent, false, from, to, 0, kNow - age, amount});
  }
  void add_payment(std::uint32_t card, std::uint32_t merchant, TimestampMs age, bool is_declined) {
    graph_.apply_event(
        {kPaid, false, card, merchant, ++payment_count_, kNow - age, 1, is_declined});
  }
  void flag_account(std::uint32_t account, TimestampMs age) {
    graph_.apply_event({.element = kAccount, .from = account, .at = kNow - age});
  }
  std::string get_rows(CheckoutQuery kind, std::uint64_t payment_id = 0, TimestampMs delay = 0) {
    return graph_.answer_query({kind, 0, payment_id, kNow + delay, 3}).rows;
  }

  QueryScope scope_;
  OracleGraph graph_{GraphSize(kMinScale), scope_};
  std::uint64_t payment_count_ = 0;
};

TEST_F(OracleGraphTest, SharedFlaggedDeviceNeedsARecentFlagAndALiveDevice) {
  add_usage(kCardUsed, 0, 5);
  add_usage(kAccountUsed, 1, 5);
  flag_account(1, 3'600'000);
  EXPECT_EQ(get_rows(kSharedFlaggedDevice), "[[false]]");
  flag_account(1, 3'599'999);
  EXPECT_EQ(get_rows(kSharedFlaggedDevice), "[[true]]");
  graph_.apply_event({kDevice, true, 5});
  add_usage(kCardUsed, 0, 5);
  EXPECT_EQ(get_rows(kSharedFlaggedDevice), "[[false]]");
}

TEST_F(OracleGraphTest, DeviceVelocityCountsDistinctOtherCardsInTheWindow) {
  for (const std::uint32_t device : {5, 6}) {
    add_usage(kCardUsed, 0, device);
    add_usage(kCardUsed, 1, device);
  }
  add_usage(kCardUsed, 2, 5, 60'000);
  EXPECT_EQ(get_rows(kDeviceVelocity), "[[1]]");
  add_usage(kCardUsed, 2, 5, 59'999);
  EXPECT_EQ(get_rows(kDeviceVelocity), "[[2]]");
  graph_.apply_event({kCard, true, 1});
  graph_.apply_event({kCardUsed, true, 2, 5});
  EXPECT_EQ(get_rows(kDeviceVelocity), "[[0]]");
}

TEST_F(OracleGraphTest, OwnerOutflowAggregatesTenMinutes) {
  EXPECT_EQ(get_rows(kOwnerOutflow), "[[0,0,0]]");
  add_transfer(0, 1, 600'000, 1000);
  add_transfer(0, 1, 599'999, 20);
  add_transfer(0, 2, 0, 3);
  flag_account(1, 9'000'000);
  EXPECT_EQ(get_rows(kOwnerOutflow), "[[2,23,1]]");
}

TEST_F(OracleGraphTest, MerchantCardTestingExcludesOnlyTheScoredPayment) {
  add_payment(0, 3, 0, true);
  add_payment(1, 3, 5000, true);
  add_payment(2, 3, 4999, false);
  EXPECT_EQ(get_rows(kMerchantCardTesting, 1), "[[0]]");
  graph_.apply_event({.element = kPaid, .from = 2, .to = 3, .edge_id = 3, .declined = true});
  add_payment(0, 3, 0, true);
  EXPECT_EQ(get_rows(kMerchantCardTesting, 1), "[[2]]");
  graph_.apply_event({kCard, true, 2});
  EXPECT_EQ(get_rows(kMerchantCardTesting, 1), "[[1]]");
  graph_.apply_event({kPaid, true, 0, 3, 1});
  EXPECT_EQ(get_rows(kMerchantCardTesting, 1), "[[0]]");
}

TEST_F(OracleGraphTest, LinkedAccountsExcludesTheOwner) {
  for (const std::uint32_t account : {0, 1, 2}) {
    add_usage(kAccountUsed, account, 5);
    add_usage(kAccountUsed, account, 6);
  }
  flag_account(0, 0);
  flag_account(2, 0);
  EXPECT_EQ(get_rows(kLinkedAccounts), "[[2,1]]");
}

TEST_F(OracleGraphTest, MuleChainFollowsTimeOrderUntilTheFirstTransferExpires) {
  add_transfer(0, 1, 1'799'999);
  add_transfer(1, 2, 1'799'999);
  add_transfer(1, 3, 10);
  flag_account(2, 0);
  flag_account(3, 0);
  EXPECT_EQ(get_rows(kMuleChain), "[[1]]");
  EXPECT_EQ(get_rows(kMuleChain, 0, 1), "[[0]]");
}

TEST_F(OracleGraphTest, RingMerchantsReturnsTheTopFiveAndCountsEachPath) {
  EXPECT_EQ(get_rows(kRingMerchants), "[]");
  for (const std::uint32_t card : {0, 1, 2}) add_usage(kCardUsed, card, 5);
  for (const std::uint32_t card : {0, 2}) add_usage(kCardUsed, card, 6);
  add_payment(1, 0, 60'000, false);
  add_payment(0, 0, 0, false);
  for (std::uint32_t merchant = 1; merchant <= 6; ++merchant) add_payment(1, merchant, 0, false);
  add_payment(2, 9, 0, false);
  EXPECT_EQ(get_rows(kRingMerchants), "[[10,2],[2,1],[3,1],[4,1],[5,1]]");
}

TEST_F(OracleGraphTest, MerchantVelocityExcludesFuturePaymentsAndFollowsChanges) {
  add_payment(1, 3, -1, true);
  add_payment(1, 3, 600'000, true);
  add_payment(1, 3, 599'999, true);
  add_payment(2, 3, 0, false);
  graph_.apply_event({.element = kPaid, .from = 2, .to = 3, .edge_id = 4, .amount = 50});
  EXPECT_EQ(get_rows(kMerchantVelocity), "[[2,51,1]]");
  graph_.apply_event({kPaid, true, 2, 3, 4});
  EXPECT_EQ(get_rows(kMerchantVelocity, 0, 1), "[[1,1,1]]");
}

TEST_F(OracleGraphTest, MerchantDistinctCardsIncludesFuturePayments) {
  add_payment(1, 3, -1000, false);
  add_payment(2, 3, 60'000, false);
  add_payment(4, 3, 59'999, false);
  add_payment(4, 3, 0, false);
  EXPECT_EQ(get_rows(kMerchantDistinctCards), "[[2]]");
}

TEST_F(OracleGraphTest, CardHistoryOmitsRefundsAndStartsWithTheNewestPayment) {
  graph_.apply_event({.element = kMerchant, .from = 3, .attribute = 1});
  add_payment(0, 3, 1000, false);
  add_payment(0, 3, 0, false);
  Event refund = {kPaid, false, 0, 3, 3, kNow, 1, false};
  refund.details = {0, 0, 0, 3, 0, 0};
  graph_.apply_event(refund);
  EXPECT_EQ(
      get_rows(kCardHistory),
      fmt::format(R"([["{0}","2027-01-15T08:00:00.000Z","{2}","fuel"],)"
                  R"(["{1}","2027-01-15T07:59:59.000Z","{2}","fuel"]])",
                  EdgeIdText(kPaid, 2, true).get_text(), EdgeIdText(kPaid, 1, true).get_text(),
                  get_detail_text(kCurrencyDetail, 0)));
}

TEST_F(OracleGraphTest, RiskyNeighboursFollowsScoreChanges) {
  add_usage(kCardUsed, 0, 5);
  add_usage(kAccountUsed, 1, 5);
  graph_.apply_event({.element = kAccount, .from = 1, .risk_score = 990'001});
  EXPECT_EQ(get_rows(kRiskyNeighbours), "[[1]]");
  graph_.apply_event({.element = kAccount, .from = 1, .risk_score = 990'000});
  EXPECT_EQ(get_rows(kRiskyNeighbours), "[[0]]");
}

class CheckoutOracleTest : public OracleGraphTest {
 protected:
  CheckoutOracleTest() : OracleGraphTest(kCheckout) {}

  void add_pending_payment(std::uint32_t card, std::uint32_t merchant, TimestampMs age,
                           int amount) {
    Event payment = {kPaid, false, card, merchant, ++payment_count_, kNow - age, amount};
    payment.details = {0, 0, 0, kPendingStatus, 0, 0};
    graph_.apply_event(payment);
  }
  void settle_payment(std::uint32_t card, std::uint64_t edge_id, bool is_declined) {
    graph_.apply_event({.element = kPaid,
                        .from = card,
                        .to = 3,
                        .edge_id = edge_id,
                        .declined = is_declined,
                        .status = 0});
  }
};

TEST_F(CheckoutOracleTest, CardFeaturesFollowExpiry) {
  add_pending_payment(0, 4, 0, 900);
  EXPECT_EQ(get_rows(kCardSpending, 1), "[[0,null,null,null]]");
  add_pending_payment(0, 3, 30 * kDayMs - 1, 500);
  add_pending_payment(0, 3, 30 * kDayMs - 2, 300);
  add_pending_payment(0, 4, 0, 100);
  EXPECT_EQ(get_rows(kCardSpending, 1), "[[3,300.0,200.0,500]]");
  EXPECT_EQ(get_rows(kPairHistory), R"([[2,"2026-12-16T08:00:00.001Z"]])");
  EXPECT_EQ(get_rows(kPairHistory, 1, 1), R"([[1,"2026-12-16T08:00:00.002Z"]])");
  EXPECT_THAT(get_rows(kCardHistory, 1, 1), testing::HasSubstr("2026-12-16"));
  EXPECT_THAT(get_rows(kCardHistory, 1, 2), testing::Not(testing::HasSubstr("2026-12-16")));
  EXPECT_EQ(get_rows(kPairHistory, 1, 2), "[[0,null]]");
  EXPECT_EQ(get_rows(kCardSpending, 1, 2), "[[1,100.0,0.0,100]]");
}

TEST_F(CheckoutOracleTest, MuleChainFollowsTransfersOfThirtyDays) {
  add_transfer(0, 1, 30 * kDayMs - 1);
  add_transfer(1, 2, 0);
  flag_account(2, 0);
  EXPECT_EQ(get_rows(kMuleChain), "[[1]]");
  EXPECT_EQ(get_rows(kMuleChain, 0, 1), "[[0]]");
}

TEST_F(CheckoutOracleTest, MerchantFeaturesFollowSettlementsWindowsAndCardDeletes) {
  add_pending_payment(1, 3, 28 * kDayMs - 1, 300);
  add_pending_payment(2, 3, 7 * kDayMs - 1, 200);
  add_pending_payment(2, 3, 0, 100);
  add_pending_payment(0, 3, 0, 100);
  EXPECT_EQ(get_rows(kMerchantSettled, 4), "[[0,null,null]]");
  EXPECT_EQ(get_rows(kMerchantSmallDeclines, 4), "[[0.0]]");
  settle_payment(1, 1, true);
  settle_payment(2, 2, true);
  settle_payment(2, 3, true);
  EXPECT_EQ(get_rows(kMerchantSettled, 4), "[[3,2.0,100.0]]");
  EXPECT_EQ(get_rows(kMerchantSmallDeclines, 4), "[[0.5]]");
  EXPECT_EQ(get_rows(kMerchantSmallDeclines, 3), "[[0.0]]");
  EXPECT_EQ(get_rows(kMerchantMonthlyCards, 4), "[[3]]");
  EXPECT_EQ(get_rows(kMerchantSmallDeclines, 4, 1), "[[1.0]]");
  EXPECT_EQ(get_rows(kMerchantMonthlyCards, 4, 1), "[[2]]");
  graph_.apply_event({kCard, true, 2});
  EXPECT_EQ(get_rows(kMerchantSmallDeclines, 4, 1), "[[null]]");
  EXPECT_EQ(get_rows(kMerchantMonthlyCards, 4, 1), "[[1]]");
}

TEST_F(CheckoutOracleTest, MergesTheScansOfSeveralThreads) {
  for (std::uint32_t index = 0; index < 600'001; ++index) add_payment(index / 700, 3, 0, true);
  EXPECT_EQ(get_rows(kMerchantSettled), "[[600001,0.01,0.0]]");
  EXPECT_EQ(get_rows(kMerchantMonthlyCards), "[[858]]");
}

TEST(RowComparisonTest, ToleratesOnlyTheRoundingOfFloats) {
  EXPECT_TRUE(are_rows_equal("[[1,0.30000000000000004]]", "[[1,0.3]]"));
  EXPECT_TRUE(are_rows_equal("[[1e-05]]", "[[0.00001]]"));
  for (const char* rows : {"[[1,0.30000000000001]]", "[[1.0,0.3]]", "[[1,null]]", "[[1]]", "[]"}) {
    EXPECT_FALSE(are_rows_equal(rows, "[[1,0.3]]")) << rows;
  }
  EXPECT_FALSE(are_rows_equal("[[1e-300]]", "[[0.0]]"));
  EXPECT_FALSE(are_rows_equal("[[1000000000000000001]]", "[[1000000000000000000]]"));
  EXPECT_TRUE(
      are_rows_equal("0.00001", AmountStatistics{.count = 100'000, .sum = 1}.format_mean()));
}

class SampleCheckerTest : public testing::TestWithParam<Profile> {
 protected:
  // Samples every template after each 1,000th event, with the answers of the whole graph.
  SampleCheckerTest() {
    const GraphShape shape = timeline_.make_shape();
    timeline_.load_batches = {{shape.get_size().count_elements(), kNow}};
    const QueryScope scope(shape.get_size(), shape.get_profile());
    OracleGraph graph(shape.get_size(), scope);
    replay_load(
        timeline_, shape, 1, [](const Event&) { return true; },
        [&](const Event& event) { graph.apply_event(event); });
    EventGenerator generator(shape);
    std::uint64_t payment_id = 0;
    replay_stream(timeline_, generator, [&](const Event& event, std::uint64_t seq) {
      graph.apply_event(event);
      if (event.element == kPaid && event.at) payment_id = event.edge_id;
      if (seq % 1000 != 0) return;
      const Event payment = shape.make_payment(payment_id);
      for (std::size_t index = 0; index < get_checkout_templates(timeline_.profile).size();
           ++index) {
        const OracleQuery query = {CheckoutQuery(index), payment.from, payment_id, kNow + 2000,
                                   payment.to};
        std::string parameters;
        format_query_parameters(shape, query.kind, payment_id, parameters);
        samples_.push_back(
            {{index, parameters}, seq, query.epoch_time, graph.answer_query(query).rows});
      }
    });
  }

  Timeline timeline_ = {.scale = kMinScale,
                        .profile = GetParam(),
                        .stream_batches = {{10'000, kNow}, {20'000, kNow + 1000}}};
  std::vector<Sample> samples_;
};

INSTANTIATE_TEST_SUITE_P(Profiles, SampleCheckerTest,
                         testing::Values(Profile{}, Profile{true, 100}, kCheckout));

TEST_P(SampleCheckerTest, AcceptsRightAnswersInAnyOrder) {
  std::ranges::reverse(samples_);
  const CheckResult result = check_samples(timeline_, samples_);
  EXPECT_THAT(result.checked_counts, testing::Each(20));
  EXPECT_EQ(result.wrong_count, 0);
}

TEST_P(SampleCheckerTest, CatchesOneWrongAnswerOfEachTemplate) {
  for (std::size_t index = 0; index < get_checkout_templates(timeline_.profile).size(); ++index) {
    std::vector<Sample> samples = samples_;
    samples[samples.size() / 2 + index].rows = "[[-1]]";
    const CheckResult result = check_samples(timeline_, samples);
    EXPECT_EQ(result.wrong_count, 1);
    EXPECT_THAT(result.first_mismatches.at(0),
                testing::StartsWith(get_checkout_templates(timeline_.profile)[index].name));
  }
}

// Returns a slightly different value of the same type.
std::string perturb_value(simdjson::dom::element value) {
  if (value.is_bool()) return static_cast<bool>(value) ? "false" : "true";
  if (value.is_int64()) return std::to_string(static_cast<std::int64_t>(value) + 1);
  if (value.is_string()) return fmt::format("\"{}x\"", std::string_view(value));
  return fmt::format("{:.17e}", static_cast<double>(value) * (1 + 1e-13) + 1e-100);
}

TEST_P(SampleCheckerTest, CatchesASlightlyWrongValueInEachColumn) {
  const std::size_t template_count = get_checkout_templates(timeline_.profile).size();
  std::map<std::pair<std::size_t, std::size_t>, Sample> wrong_samples;  // By template and column.
  simdjson::dom::parser parser;
  for (const Sample& sample : samples_) {
    if (sample.rows == "[]") continue;
    const simdjson::dom::array row = parser.parse(sample.rows).at(0);
    for (std::size_t column = 0; column < row.size() && !row.at(column).is_null(); ++column) {
      std::vector<std::string> values;
      for (const simdjson::dom::element value : row) {
        values.push_back(values.size() == column ? perturb_value(value) : simdjson::minify(value));
      }
      Sample& wrong_sample = wrong_samples[{sample.query.template_index, column}] = sample;
      wrong_sample.rows.replace(2, sample.rows.find(']') - 2,
                                fmt::to_string(fmt::join(values, ",")));
    }
  }
  // Two of the 27 features are lists, with two and four columns.
  EXPECT_EQ(wrong_samples.size(),
            (std::map<std::size_t, int>{{7, 11}, {11, 20}, {16, 31}}[template_count]));
  for (const auto& [key, sample] : wrong_samples) samples_.push_back(sample);
  EXPECT_EQ(check_samples(timeline_, samples_).wrong_count, wrong_samples.size());
}

TEST_P(SampleCheckerTest, CatchesAnswersThatAreLabelledWithAnotherPositionOrTime) {
  std::vector<Sample> samples = samples_;
  for (Sample& sample : samples) sample.position -= 1000;
  EXPECT_GT(check_samples(timeline_, samples).wrong_count, 20);
  samples = samples_;
  for (Sample& sample : samples) sample.epoch_time += 4000;
  EXPECT_GT(check_samples(timeline_, samples).wrong_count, 10);
  samples = samples_;
  samples.back().position = 20'001;
  EXPECT_EQ(check_samples(timeline_, samples).wrong_count, 1);
}

}  // namespace
}  // namespace epochgraph::bench
