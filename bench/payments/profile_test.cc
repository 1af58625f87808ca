#include <absl/container/flat_hash_set.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "bench/payments/query_mix.h"

namespace epochgraph::bench {
namespace {

constexpr TimestampMs kStartTime = 1'800'000'000'000;
constexpr Profile kProduction = {.is_production = true};
constexpr Profile kCheckout = {
    .is_production = true, .flagged_account_count = 100, .is_checkout = true};
constexpr int kPeakEventRate = 250'000;

std::uint64_t compute_event_hash(const Profile& profile) {
  const GraphShape shape(0.001, 3, profile);
  EventGenerator generator(shape);
  const std::uint64_t load_count = shape.get_size().count_nodes() + shape.get_size().count_edges();
  std::uint64_t hash = 0;
  for (std::uint64_t index = 0; index < load_count + 300'000; ++index) {
    const Event event = index < load_count ? shape.make_initial_event(index, kStartTime)
                                           : generator.generate_event(kStartTime, 0);
    std::string line;
    format_json_lines({&event, 1}, index + 1, line);
    for (const char byte : line) hash = hash * kGoldenRatioBits + byte;
  }
  return hash;
}

// The expected value is from the generator of version 0.1.0.
TEST(StandardProfileTest, GeneratesTheEventsOfTheFirstRelease) {
  EXPECT_EQ(compute_event_hash({}), 8090388636312729947U);
}

// The expected value is from the generator of commit eb34ff64.
TEST(ProductionProfileTest, GeneratesTheEventsOfEarlierVersions) {
  EXPECT_EQ(compute_event_hash({true, 100}), 15836560511280221872U);
}

TEST(StandardProfileTest, KeepsTheMerchantDegreesAndHubRatesAtFullSize) {
  const GraphShape shape(kMaxScale, 1);
  const auto payment_count = static_cast<double>(shape.get_size().payment_count);
  EXPECT_NEAR(shape.get_merchant_payment_share(0) * payment_count, 5e6, 5e4);
  EXPECT_LT(shape.get_merchant_payment_share(1) * payment_count, 5e6);
  EXPECT_GT(shape.get_merchant_payment_share(100) * payment_count, 1e6);
  EventGenerator generator(shape);
  std::array<int, 3> hub_counts{};
  for (int index = 0; index < kPeakEventRate / 5; ++index) {
    const Event event = generator.generate_event(kStartTime, 0);
    if (event.element == Element::kPaid && event.to == 0)
      hub_counts[event.is_delete ? 1 : event.at ? 0 : 2] += 5;
  }
  EXPECT_NEAR(hub_counts[0], 4000, 500);
  EXPECT_NEAR(hub_counts[1], 4000, 500);
  EXPECT_NEAR(hub_counts[2], 12'000, 800);
}

TEST(StandardProfileTest, GivesTheHubItsShareOfTheInitialPaymentsAtEveryScale) {
  constexpr int kPaymentCount = 2'000'000;
  for (const double scale : {1.0, 2.5, kMaxScale}) {
    const GraphShape shape(scale, 1);
    int hub_count = 0;
    for (int edge_id = 1; edge_id <= kPaymentCount; ++edge_id)
      hub_count += shape.is_hub_payment(edge_id) ? 1 : 0;
    EXPECT_NEAR(hub_count / shape.get_merchant_payment_share(0) / kPaymentCount, 1, 0.1) << scale;
  }
}

TEST(StandardProfileTest, FindsTheFirstPaymentOfATimeWindow) {
  const GraphShape shape(kMaxScale, 1);
  const std::uint64_t edge_id = shape.find_first_recent_payment(60'000);
  const Event previous =
      shape.make_initial_event(shape.get_payment_event_index(edge_id - 1), kStartTime);
  EXPECT_EQ(previous.edge_id, edge_id - 1);
  EXPECT_THAT(kStartTime - previous.at.value(),
              testing::AllOf(testing::Gt(60'000), testing::Lt(60'005)));
  EXPECT_EQ(GraphShape(kMaxScale, 1, kProduction).find_first_recent_payment(60'000), 1);
}

TEST(EventPrefetcherTest, ReturnsTheEventsOfTheGenerator) {
  const GraphShape shape(kMinScale, 1, kProduction);
  EventGenerator expected_generator(shape);
  EventGenerator generator(shape);
  EventPrefetcher prefetcher(generator, 0.5);
  for (TimestampMs time = kStartTime; time < kStartTime + 100'000; ++time) {
    ASSERT_EQ(prefetcher.take_event(time), expected_generator.generate_event(time, 0.5));
  }
}

TEST(ProductionProfileTest, HasTheSameFlagCountAtEveryScale) {
  for (const double scale : {kMinScale, 1.0, kMaxScale}) {
    const GraphSize size(scale, kProduction);
    EXPECT_EQ(size.account_count / 100 + size.isolated_account_count, 1'400'000);
  }
  const GraphShape shape(kMinScale, 1, {true, 5000});
  int flag_count = 0;
  for (std::uint64_t index = 0; index < shape.get_size().count_nodes(); ++index) {
    const Event event = shape.make_initial_event(index, kStartTime);
    ASSERT_EQ(event.risk_score.has_value(), event.element == Element::kAccount);
    flag_count += event.at ? 1 : 0;
  }
  EXPECT_EQ(flag_count, 5000);
}

TEST(ProductionProfileTest, HasTheStatedRatesTimesAndStrings) {
  const GraphShape shape(1, 1, kProduction);
  EventGenerator generator(shape);
  std::vector<int> merchant_rates(shape.get_size().merchant_count);
  std::vector<TimestampMs> offsets;
  std::array<absl::flat_hash_set<std::string>, kDetailNames.size()> values;
  int risk_change_count = 0;
  for (int index = 0; index < kPeakEventRate; ++index) {
    const Event event = generator.generate_event(kStartTime, 0);
    ASSERT_EQ(event.has_uuid, get_element_type(event.element).has_edge_id);
    if (event.element == Element::kPaid) ++merchant_rates[event.to];
    if (event.at) offsets.push_back(*event.at - kStartTime);
    risk_change_count += event.risk_score ? 1 : 0;
    for (std::size_t detail = 0; event.details && detail < values.size(); ++detail) {
      values[detail].emplace(std::string(get_detail_text(detail, (*event.details)[detail])));
    }
  }
  std::ranges::sort(merchant_rates, std::greater());
  EXPECT_NEAR(merchant_rates[0], 20'000, 500);
  EXPECT_NEAR(merchant_rates[1], 10'000, 400);
  EXPECT_NEAR(risk_change_count, 4975, 250);
  std::ranges::sort(offsets);
  const auto get_quantile = [&](double fraction) {
    return static_cast<double>(
        offsets[std::lround(fraction * static_cast<double>(offsets.size() - 1))]);
  };
  EXPECT_NEAR(get_quantile(0), -3 * 3.6e6, 1e5);
  EXPECT_NEAR(get_quantile(0.005), -1.5 * 3.6e6, 1e6);
  EXPECT_NEAR(get_quantile(0.012), -5000, 50);
  EXPECT_NEAR(get_quantile(0.988), 0, 50);
  EXPECT_NEAR(get_quantile(0.995), 1.5 * 3.6e6, 1e6);
  using testing::SizeIs;
  EXPECT_THAT(values, testing::ElementsAre(SizeIs(40), SizeIs(400), SizeIs(200), SizeIs(5),
                                           SizeIs(6), SizeIs(8)));
}

TEST(ProductionProfileTest, ChangesTheTrendingMerchantAfterThirtySecondsOfPayments) {
  const GraphShape shape(1, 1, kProduction);
  const auto find_trending_merchant = [&](std::uint64_t second) {
    std::uint64_t edge_id = shape.get_size().payment_count + second * 76'000;
    while (!shape.is_trending_payment(edge_id)) ++edge_id;
    return shape.make_payment(edge_id).to;
  };
  EXPECT_EQ(find_trending_merchant(0), find_trending_merchant(29));
  EXPECT_NE(find_trending_merchant(29), find_trending_merchant(31));
}

TEST(ProductionProfileTest, HasElevenTemplatesAndVersionFourUuids) {
  const std::span<const std::size_t> percentages = get_checkout_percentages(kProduction);
  EXPECT_EQ(percentages.size(), get_checkout_templates(kProduction).size());
  EXPECT_EQ(std::reduce(percentages.begin(), percentages.end()), 100);
  const std::string uuid(EdgeIdText(Element::kPaid, 9'600'000'000, true).get_text());
  EXPECT_THAT(uuid, testing::MatchesRegex(
                        "[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"));
  EXPECT_EQ(parse_payment_uuid(uuid), 9'600'000'000);
  EXPECT_EQ(parse_payment_uuid(EdgeIdText(Element::kSent, 1, true).get_text()), std::nullopt);
}

TEST(CheckoutProfileTest, LoadsThirtyDaysWithPendingPaymentsOfEveryAge) {
  const GraphShape shape(0.005, 1, kCheckout);
  std::map<TimestampMs, int> transfer_counts;  // By age in days.
  std::map<TimestampMs, int> pending_counts;
  for (std::uint64_t index = 0; index < shape.get_size().count_elements(); ++index) {
    const Event event = shape.make_initial_event(index, kStartTime);
    const TimestampMs age_hours = (kStartTime - event.at.value_or(0)) / 3'600'000;
    if (event.element == Element::kSent) ++transfer_counts[age_hours / 24];
    if (event.element != Element::kPaid) continue;
    const bool is_pending =
        get_detail_text(kStatusDetail, event.details.value()[kStatusDetail]) == "pending";
    ASSERT_NE(event.declined.has_value(), is_pending);
    pending_counts[age_hours / 24] += is_pending ? 1 : 0;
    ASSERT_TRUE(event.edge_id < shape.find_first_unexpired_payment() || age_hours < 30 * 24 - 3);
  }
  for (TimestampMs day = 0; day < 30; ++day) {
    EXPECT_NEAR(transfer_counts[day], 70'000.0 / 30, 20) << day;
    EXPECT_NEAR(pending_counts[day], 0.146 * 477'000 / 30, 200) << day;
  }
}

TEST(CheckoutProfileTest, SettlesRecentPaymentsAndDeletesRandomOnesAtTheStatedRates) {
  constexpr int kSecondCount = 8;
  const GraphShape shape(1, 1, kCheckout);
  EventGenerator generator(shape);
  std::map<std::string, double> rates;
  std::vector<double> merchant_rates(shape.get_size().merchant_count);
  for (int index = 0; index < kSecondCount * kPeakEventRate; ++index) {
    const Event event = generator.generate_event(kStartTime, 0);
    if (event.element != Element::kPaid) continue;
    ASSERT_EQ(event.is_conditional, !event.at && !event.is_delete);
    std::string action = event.status ? "change status" : "change";
    if (event.is_delete) {
      action = event.edge_id < shape.get_size().payment_count / 2 ? "delete old" : "delete new";
    } else if (event.at) {
      action = "insert";
      ASSERT_EQ(event.declined, std::nullopt);
      ASSERT_EQ(get_detail_text(kStatusDetail, event.details.value()[kStatusDetail]), "pending");
    } else if (event.status && event.declined) {
      action = "settle";
      ASSERT_NE(event.status, kPendingStatus);
      ASSERT_LT(generator.get_last_payment_id() - event.edge_id, 5 * 75'000);
    }
    rates[action] += 1.0 / kSecondCount;
    merchant_rates[event.to] += 1.0 / kSecondCount;
  }
  EXPECT_NEAR(rates["insert"], 75'000, 3750);
  EXPECT_NEAR(rates["delete old"] / rates["delete new"], 1, 0.05);
  EXPECT_NEAR(rates["settle"], 16'250, 200);
  EXPECT_NEAR(rates["change"] + rates["change status"], 16'250, 200);
  EXPECT_GT(rates["change status"], 1000);
  std::ranges::sort(merchant_rates, std::greater());
  EXPECT_NEAR(merchant_rates[0], 20'000, 500);
  EXPECT_NEAR(merchant_rates[1], 10'000, 200);
}

}  // namespace
}  // namespace epochgraph::bench
