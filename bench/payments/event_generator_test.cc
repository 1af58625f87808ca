#include "bench/payments/event_generator.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace epochgraph::bench {
namespace {

constexpr TimestampMs kStartTime = 1'800'000'000'000;

// Stores every element, to tell whether an event changes anything.
class GraphModel {
 public:
  explicit GraphModel(const GraphShape& shape) {
    const std::uint64_t count = shape.get_size().count_nodes() + shape.get_size().count_edges();
    for (std::uint64_t index = 0; index < count; ++index) {
      apply_event(shape.make_initial_event(index, kStartTime));
    }
  }

  // Returns whether the graph changed.
  bool apply_event(const Event& event) {
    const Key key = {event.element, event.from, event.to, event.edge_id};
    if (event.is_delete) {
      for (const Key& edge : incident_edges_[key]) elements_.erase(edge);
      incident_edges_.erase(key);
      return elements_.erase(key) == 1;
    }
    const auto [position, is_new] = elements_.try_emplace(key, event);
    Event& stored = position->second;
    const Event previous = stored;
    if (event.at) stored.at = event.at;
    if (event.amount) stored.amount = event.amount;
    if (event.declined) stored.declined = event.declined;
    if (event.attribute) stored.attribute = event.attribute;
    if (event.status) stored.details.value()[kStatusDetail] = *event.status;
    if (event.risk_score) stored.risk_score = event.risk_score;
    const bool is_changed = is_new || stored != previous;
    const ElementType& type = get_element_type(event.element);
    if (type.to && is_new) {
      // A change of a missing edge would create an edge without a timestamp.
      EXPECT_TRUE(event.at || event.element == Element::kOwns);
      for (const Key& node : {Key{type.from, event.from, 0, 0}, Key{*type.to, event.to, 0, 0}}) {
        elements_.try_emplace(node);
        incident_edges_[node].push_back(key);
      }
    }
    return is_changed;
  }

  double count_elements(Element element) const {
    return static_cast<double>(std::ranges::count_if(
        elements_, [&](const auto& entry) { return std::get<0>(entry.first) == element; }));
  }

 private:
  using Key = std::tuple<Element, std::uint32_t, std::uint32_t, std::uint64_t>;
  absl::flat_hash_map<Key, Event> elements_;
  absl::flat_hash_map<Key, std::vector<Key>> incident_edges_;
};

TEST(GraphShapeTest, HasTheStatedSizeAtScaleOne) {
  const GraphSize size(1);
  EXPECT_EQ(size.count_nodes(), 4'000'000);
  EXPECT_EQ(size.count_edges(), 120'000'000);
}

TEST(GraphShapeTest, HasTheStatedDegreeDistributions) {
  const GraphShape shape(0.05, 1);
  const GraphSize& size = shape.get_size();
  std::vector<int> card_degrees(size.card_count);
  std::vector<int> merchant_degrees(size.merchant_count);
  std::vector<int> device_degrees(size.device_count);
  absl::flat_hash_set<std::tuple<Element, std::uint32_t, std::uint32_t>> usages;
  for (std::uint64_t index = 0; index < size.count_nodes() + size.count_edges(); ++index) {
    const Event event = shape.make_initial_event(index, kStartTime);
    ASSERT_LE(event.at.value_or(0), kStartTime);
    if (event.element == Element::kPaid) {
      ASSERT_GE(*event.at, kStartTime - 1'200'001);
      ++card_degrees.at(event.from);
      ++merchant_degrees.at(event.to);
    } else if (get_element_type(event.element).name == "USED") {
      usages.emplace(event.element, event.from, event.to);
      ++device_degrees.at(event.to);
    }
  }
  EXPECT_EQ(usages.size(), size.usage_count);
  std::ranges::sort(card_degrees, std::greater());
  EXPECT_GE(std::reduce(card_degrees.begin(), card_degrees.begin() + size.card_count / 100),
            size.payment_count / 10);
  EXPECT_EQ(merchant_degrees[0], std::ranges::max(merchant_degrees));
  EXPECT_NEAR(merchant_degrees[0], 5e6 * 0.05, 5000);
  EXPECT_GT(std::ranges::count_if(device_degrees, [](int degree) { return degree < 20; }),
            size.device_count * 9 / 10);
  EXPECT_GT(std::ranges::max(device_degrees), 1000);
  EXPECT_LE(std::ranges::max(device_degrees), 5000);
}

class EventEffectTest : public testing::TestWithParam<Profile> {};

INSTANTIATE_TEST_SUITE_P(Profiles, EventEffectTest,
                         testing::Values(Profile{}, Profile{true, 100, true}));

TEST_P(EventEffectTest, EveryEventChangesTheGraphAndItsSizeStaysConstant) {
  const GraphShape shape(0.005, 7, GetParam());
  GraphModel model(shape);
  EventGenerator generator(shape);
  for (int index = 0; index < 2'000'000; ++index) {
    const Event event = generator.generate_event(kStartTime + index / 250, 0);
    // With late times, a refresh may repeat the edge's time by chance.
    const bool may_repeat =
        GetParam().is_production && event.at && get_element_type(event.element).name == "USED";
    ASSERT_TRUE(model.apply_event(event) || may_repeat) << "event " << index;
  }
  const GraphSize& size = shape.get_size();
  EXPECT_NEAR(model.count_elements(Element::kPaid) / size.payment_count, 1, 0.01);
  EXPECT_NEAR(model.count_elements(Element::kOwns) / size.card_count, 1, 0.01);
  EXPECT_NEAR(
      (model.count_elements(Element::kCardUsed) + model.count_elements(Element::kAccountUsed)) /
          size.usage_count,
      1, 0.01);
}

TEST(EventGeneratorTest, HasTheStatedSharesAndHubRates) {
  const GraphShape shape(0.05, 1);
  EventGenerator generator(shape);
  constexpr int kSecondCount = 20;
  std::map<std::string, double> rates;
  for (int index = 0; index < kSecondCount * 250'000; ++index) {
    const Event event = generator.generate_event(kStartTime, 0);
    const ElementType& type = get_element_type(event.element);
    const std::string action = event.is_delete ? "delete " : event.at ? "insert " : "change ";
    rates[action + std::string(type.to ? type.name : "node")] += 1.0 / kSecondCount;
    if (event.element == Element::kPaid && event.to == 0)
      rates[action + "hub"] += 1.0 / kSecondCount;
  }
  EXPECT_NEAR(rates["insert PAID"], 75'000, 3750);
  EXPECT_NEAR(rates["insert PAID"] + rates["delete PAID"], 150'000, 500);
  EXPECT_NEAR(rates["change PAID"], 32'500, 300);
  EXPECT_NEAR(rates["insert SENT"], 7500, 100);
  EXPECT_NEAR(rates["insert USED"], 47'500, 300);
  EXPECT_NEAR(rates["delete USED"], 2500, 60);
  EXPECT_NEAR(rates["change node"], 9946, 100);
  EXPECT_NEAR(rates["insert node"], 4, 2);
  EXPECT_NEAR(rates["delete node"], 50, 7);
  EXPECT_NEAR(rates["insert hub"], 4000, 150);
  EXPECT_NEAR(rates["delete hub"], 4000, 200);
  EXPECT_NEAR(rates["change hub"], 12'000, 150);
}

TEST(EventGeneratorTest, HubShareSetsTheShareOfEventsThatReachTheHub) {
  const GraphShape shape(0.01, 1);
  EventGenerator generator(shape);
  int hub_count = 0;
  for (int index = 0; index < 250'000; ++index) {
    const Event event = generator.generate_event(kStartTime, 0.8);
    hub_count += event.element == Element::kPaid && event.to == 0 ? 1 : 0;
  }
  EXPECT_NEAR(hub_count, 200'000, 1000);
}

TEST(EventTest, FormatsEventsForTheIngestionApi) {
  const std::string card(NodeId(Element::kCard, 3).get_text());
  EXPECT_EQ(card.size(), 17);
  std::string output;
  const std::vector<Event> events = {{Element::kPaid, false, 3, 4, 9, kStartTime, 250, true},
                                     {Element::kCard, true, 3}};
  format_json_lines(events, 1, output);
  EXPECT_EQ(output, R"({"seq":1,"op":"upsert_edge","type":"PAID","from":{"label":"Card","id":")" +
                        card +
                        R"("},"to":{"label":"Merchant","id":5},"id":9,)"
                        R"("props":{"at":1800000000000,"amount":250,"declined":true}})"
                        "\n"
                        R"({"seq":2,"op":"delete_node","label":"Card","id":")" +
                        card + "\"}\n");
}

}  // namespace
}  // namespace epochgraph::bench
