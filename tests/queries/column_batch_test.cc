// Queries give the same rows, or the same error, whether their rows pass the operators in batches
// or one by one.
#include <absl/cleanup/cleanup.h>

#include "base/query_isolation.h"
#include "tests/queries/payment_graph.h"

namespace epochgraph {
namespace {

constexpr std::string_view kParameters = R"({"limit": 300, "statuses": ["paid", "held"]})";

// Each binds the edge `p` and the card `c`.
constexpr auto kPatterns = std::to_array<std::string_view>({
    "MATCH (:Merchant {id: 0})<-[p:PAID]-(c)",
    "MATCH (:Merchant {id: 7})<-[:PAID]-(c)-[p:PAID]-()",
    "MATCH (:Merchant {id: 7})<-[:PAID]-()-[:LINKED*1..3]->(c)-[p:PAID]->()",
    "MATCH (c:Card)-[p:PAID]->(:Merchant) WHERE c.region < 40 WITH *",
    "UNWIND [3, 4, 999] AS id MATCH (m:Merchant {id: id}) OPTIONAL MATCH (m)<-[p:PAID]-(c) WITH *",
});
constexpr auto kFilters = std::to_array<std::string_view>({
    "true", "p.amount < $limit", "p.amount % 7 = 1 OR NOT p.declined",
    "p.status IN $statuses AND c.tier > p.amount", "c.tier IS NULL OR c.id ENDS WITH '7'",
    "coalesce(p.fee, 0) * 2 > c.region", "toUpper(p.status) <> 'PAID' AND p.at.minute % 2 = 0",
    "CASE WHEN p.amount = 0 THEN false ELSE 1000 / p.amount > 3 END",
    "EXISTS { (c)-[:LINKED]->(o) WHERE o.tier > 250 }",
    "c.tier + p.id >= 0 AND 1 / (p.amount - 217) < 5",  // Divides by zero.
});
constexpr auto kReturns = std::to_array<std::string_view>({
    "count(*), count(c.tier), sum(p.amount), avg(p.fee), min(p.at), max(c.id)",
    "p.declined AS k, count(*), stDev(p.fee), percentileCont(p.amount / 2.0, 0.9) ORDER BY k",
    "c.region AS k, sum(p.amount * 2) AS n ORDER BY n DESC, k LIMIT 5",
    "p.status AS k, count(DISTINCT c), percentileDisc(c.tier, 0.5), max(p.status) ORDER BY k",
    "count(DISTINCT c.region), sum(CASE WHEN p.declined THEN p.fee ELSE p.amount END)",
    "DISTINCT CASE WHEN p.declined THEN 1.0 ELSE 1 END AS k, c.tier / 100 AS l ORDER BY k, l",
    "p.id AS k, c.id AS l ORDER BY k + c.tier, k, l LIMIT 7",
    "count(DISTINCT c), count(DISTINCT p.amount)",
    "count(DISTINCT CASE WHEN p.id % 50 = 0 THEN p.fee ELSE p.id END)",
    "max(c.region), sum(p.status)",  // Cannot add strings.
});

// The rows, or the message of the error.
std::vector<std::string> get_outcome(const auto& run_query) {
  const auto answer = catch_error(run_query);
  return answer ? answer->rows : std::vector{answer.get_error().message};
}

struct Layout {
  InProcessOptions options;
  bool splits_hub = false;
};

void PrintTo(const Layout& layout, std::ostream* stream) {  // NOLINT(readability-identifier-naming)
  *stream << layout.options.partition_count << " partitions, budget " << layout.options.work_budget;
}

class ColumnBatchTest : public testing::TestWithParam<Layout> {
 protected:
  PaymentGraph graph_{GetParam().options, GetParam().splits_hub};
};
INSTANTIATE_TEST_SUITE_P(
    Layouts, ColumnBatchTest,
    testing::Values(Layout{{.partition_count = 4, .server_count = 2}},
                    Layout{{.partition_count = 3, .server_count = 2, .replicates_indexes = false},
                           true},
                    Layout{{.partition_count = 2, .cluster_version = kThirdClusterVersion}},
                    // Pages are full, and slices end, while a batch has rows.
                    Layout{{.partition_count = 4,
                            .server_count = 2,
                            .work_budget = 100,
                            .settings = {.threshold_shift = 8}}}));

TEST_P(ColumnBatchTest, BatchesGiveTheOutcomeOfSingleRows) {
  std::size_t error_count = 0;
  // The stride shares no factor with the counts, so each layout meets every filter and column list.
  constexpr std::size_t kStride = 3;
  for (std::size_t index = GetParam().options.partition_count % kStride;
       index < kPatterns.size() * kFilters.size() * kReturns.size(); index += kStride) {
    const std::string_view pattern = kPatterns[index / kReturns.size() / kFilters.size()];
    const std::string_view filter = kFilters[index / kReturns.size() % kFilters.size()];
    const std::string_view columns = kReturns[index % kReturns.size()];
    // With two errors, the order of the rows decides.
    if (filter == kFilters.back() && columns == kReturns.back()) continue;
    const std::string text = fmt::format("{} WHERE {} RETURN {}", pattern, filter, columns);
    const std::vector<std::string> outcome =
        get_outcome([&] { return graph_.run_query(text, kParameters); });
    EXPECT_EQ(outcome, get_outcome([&] {
                return graph_.run_without(PlannerRule::kColumnBatches, text, kParameters);
              }))
        << text;
    const bool is_error = !outcome.empty() && !outcome[0].starts_with('[');
    EXPECT_TRUE(!is_error || filter == kFilters.back() || columns == kReturns.back())
        << text << ": " << outcome[0];
    error_count += is_error ? 1 : 0;
  }
  EXPECT_GT(error_count, kFilters.size());
}

TEST_P(ColumnBatchTest, ScannedNodesGiveTheOutcomeOfSingleRows) {
  for (const std::string_view tail : {
           "WHERE c.tier % 3 <> 1 RETURN c.region / 50 AS k, count(*), avg(c.tier) ORDER BY k",
           "WHERE c.id > 'c2' RETURN max(c.tier)",
           "WITH c, sum(c.tier) AS n ORDER BY n DESC, c.id LIMIT 3 RETURN c.id, n",
           "RETURN count(*), sum(1 / (c.tier - 499))",
       }) {
    const std::string text = fmt::format("MATCH (c:Card) {}", tail);
    EXPECT_EQ(get_outcome([&] { return graph_.run_query(text); }),
              get_outcome([&] { return graph_.run_without(PlannerRule::kColumnBatches, text); }))
        << text;
  }
}

TEST(ColumnBatch, BatchesTakeLessWork) {
  PaymentGraph graph({}, false);
  const auto measure_work = [&](const auto& run_query) {
    const WorkBudget initial_work = thread_charged_work;
    EXPECT_EQ(run_query().counters.edge_count, 2 * PaymentGraph::kCardCount);
    return thread_charged_work - initial_work;
  };
  const std::string text =
      fmt::format("{} WHERE c.tier > p.amount RETURN sum(p.fee)", kPatterns[0]);
  EXPECT_LT(measure_work([&] { return graph.run_query(text); }),
            measure_work([&] { return graph.run_without(PlannerRule::kColumnBatches, text); }));
}

TEST(ColumnBatch, SinkThatStopsEarlyBoundsTheReadsAndHidesLaterErrors) {
  PaymentGraph graph({}, false);
  const PaymentGraph::Answer answer = graph.run_query(
      "RETURN EXISTS { (:Merchant {id: 0})<-[p:PAID]-() WHERE 1 / (1001 - p.id) = 1 }");
  EXPECT_THAT(answer.rows, testing::ElementsAre("[true]"));
  EXPECT_LT(answer.counters.edge_count, 1200U);
}

TEST(ColumnBatch, HubSelectsItsBestGroupsInOneRound) {
  // A page has room for about 400 groups.
  PaymentGraph graph({.settings = {.threshold_shift = 6}}, false);
  const PaymentGraph::Answer answer = graph.run_query(
      fmt::format("{} WITH c, sum(p.id) AS n ORDER BY n DESC LIMIT 2 RETURN n", kPatterns[0]));
  EXPECT_THAT(answer.rows, testing::ElementsAre("[11997]", "[11993]"));
  EXPECT_EQ(answer.counters.round_count, 1U);
}

TEST(ColumnBatch, HubSendsItsGroupsInPagesIfMemoryIsLow) {
  PaymentGraph graph({.settings = {.threshold_shift = 6}}, false);
  const std::string text =
      fmt::format("{} WITH p.amount AS amount, sum(1) AS n ORDER BY amount LIMIT 1 RETURN amount",
                  kPatterns[0]);
  EXPECT_EQ(graph.run_query(text).counters.round_count, 1U);
  enable_query_isolation([] { return std::uint64_t{64} << 10; });
  const absl::Cleanup disable_isolation = [] { enable_query_isolation(nullptr); };
  const PaymentGraph::Answer answer = graph.run_query(text);
  EXPECT_THAT(answer.rows, testing::ElementsAre("[0]"));
  EXPECT_GT(answer.counters.round_count, 1U);
}

TEST(ColumnBatch, LongStringsAndOldVersionsGiveTheRowsOfTheirEpoch) {
  const auto cluster = get_or_throw(InProcessCluster::create(
      R"({"nodes": {"N": {"id": "int", "index": ["copied"],
                          "props": {"copied": "string", "owned": "string"}}},
          "edges": {"E": {"endpoints": [["N", "N"]], "props": {"text": "string"}}}})",
      {.partition_count = 4, .server_count = 2, .retains_epochs = true}));
  constexpr int kNodeCount = 1200;
  // Each property is long in other nodes, so that earlier operators pass whole batches.
  const auto get_length = [](int id, int property) { return id % 400 == 130 * property ? 900 : 3; };
  int sequence_number = 0;
  const auto write_nodes = [&](int step, int extra_length) {
    std::string events;
    for (int id = 1; id <= kNodeCount; id += step) {
      const auto make_text = [&](int property) {
        return std::string(get_length(id, property) + extra_length, 'x');
      };
      events += fmt::format(
          R"({{"seq":{0},"op":"upsert_node","label":"N","id":{2},"props":{{"copied":"{3}","owned":"{4}"}}}})"
          "\n"
          R"({{"seq":{1},"op":"upsert_edge","type":"E","from":{{"label":"N","id":0}},)"
          R"("to":{{"label":"N","id":{2}}},"props":{{"text":"{5}"}}}})"
          "\n",
          sequence_number + 1, sequence_number + 2, id, make_text(0), make_text(1), make_text(2));
      sequence_number += 2;
    }
    get_or_throw(cluster->apply_events(events));
    return cluster->get_epoch();
  };
  const Epoch first_epoch = write_nodes(1, 0);
  const Epoch second_epoch = write_nodes(10, 1);
  constexpr int kTotalLength = 3 * kNodeCount + 3 * 897;
  for (const std::string_view property : {"n.copied", "n.owned", "e.text"}) {
    for (const auto& [epoch, expected] :
         {std::pair(first_epoch, kTotalLength), {second_epoch, kTotalLength + kNodeCount / 10}}) {
      const QueryOutcome outcome = get_or_throw(cluster->run_query(
          fmt::format("MATCH (:N {{id: 0}})-[e]->(n) RETURN sum(size({})), count(n.copied)",
                      property),
          "{}", epoch));
      EXPECT_EQ(cluster->format_row(outcome.rows.at(0)),
                fmt::format("[{},{}]", expected, kNodeCount))
          << property;
    }
  }
}

}  // namespace
}  // namespace epochgraph
