// Queries that use the stored aggregates of long lists, against the same queries as plain scans.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <map>

#include "graph/test_support.h"
#include "tests/queries/in_process_cluster.h"

namespace epochgraph {
namespace {

constexpr std::string_view kHub = "MATCH (m:Shop {id: 0})<-[p:BUY]-(c) ";
constexpr auto kPatterns = std::to_array<std::string_view>({
    kHub,
    kHub,
    "MATCH (:User {id: 1})-[:BUY {id: $edge}]->(m)<-[p:BUY]-(c) ",
    "UNWIND [0, 1, 0] AS shop MATCH (m:Shop {id: shop})-[p:BUY]-(c) ",
    "MATCH (m:Shop {id: 0}) OPTIONAL MATCH (m)<-[p:BUY]-(c) ",
});
constexpr auto kWindows = std::to_array<std::string_view>({
    "true",
    "p.at > datetime() - duration({milliseconds: $age})",
    "p.at >= datetime() - duration({milliseconds: $age}) AND p.at < datetime() - "
    "duration('PT0.1S')",
    "p.due > datetime() - duration({milliseconds: $age})",
});
constexpr auto kFilters = std::to_array<std::string_view>({
    "true",
    "p.state = 'done'",
    "p.state <> 'done'",
    "p.state IN ['open', $state]",
    "NOT p.ok",
    "p.ok IS NULL",
    "p.amount < $limit",
    "p.amount < 500.5",
    "p.id <> $edge",
    "$edge <> p.id AND p.fee > 1",
    "(p.ok OR p.amount % 3 = 0)",
    "toUpper(p.state) STARTS WITH 'A'",
    "p.state =~ '.*e.*'",
    "any(divisor IN [2, 7] WHERE p.amount % divisor = 0)",
    "1000 / p.amount < 9",
});
constexpr auto kNumbers = std::to_array<std::string_view>({
    "p.amount",
    "p.fee",
    "p.amount / 100.0",
    "p.amount * p.fee",
    "p.amount + $limit",
    "coalesce(p.fee, p.amount, 0)",
    "CASE WHEN p.ok AND p.amount < 200 THEN 1.0 ELSE 0 END",
    "CASE p.state WHEN 'done' THEN p.amount END",
    "size(p.state)",
    "p.at.epochMillis",
    "datetime({datetime: p.at, timezone: 'Asia/Tokyo'}).millisecond",
});
constexpr auto kFunctions =
    std::to_array<std::string_view>({"count", "sum", "avg", "min", "max", "stDev", "stDevP"});
constexpr auto kOtherColumns = std::to_array<std::string_view>({
    "count(*)",
    "count(p), count(c)",
    "max(p.at), min(p.at)",
    "max(p.state)",
    "avg(duration.between(p.at, p.due))",
    "sum(2)",
    "min(p.ok)",
    "sum(CASE WHEN p.ok THEN 1 ELSE 0 END)",
    "m.id",
    "p.ok",
    "p.amount % 3, left(p.state, 1)",
});

struct Answer {
  std::vector<std::string> rows;  // Or the error message.
  std::uint64_t edge_count = 0;
  WorkBudget work = 0;
};

// Shop 0 has `edge_count` BUY edges of the last second. An epoch takes a millisecond.
class ShopGraph {
 public:
  struct Options {
    std::uint64_t seed = 0;
    int edge_count = 0;
    bool has_string_ids = true;
    int padding_count = 0;  // With 240 further properties, a block has 8 rows.
    bool has_extreme_values = false;
    InProcessOptions cluster;
  };

  explicit ShopGraph(Options options) : options_(options), random_(options.seed) {
    options.cluster.retains_epochs = true;
    options.cluster.runs_maintenance = false;
    cluster_ = get_or_throw(InProcessCluster::create(format_schema(1000), options.cluster));
    for (int index = 0; index < options.edge_count; ++index)
      insert_edge(1000 - 1000 * index / options.edge_count);
    apply_events();
  }

  InProcessCluster& get_cluster() { return *cluster_; }
  int draw_below(std::size_t end) { return static_cast<int>(random_() % end); }
  std::string_view draw_text(std::span<const std::string_view> texts) {
    return texts[draw_below(texts.size())];
  }
  std::string format_id(int id) const {
    return options_.has_string_ids ? fmt::format(R"("edge-with-a-long-id-{}")", id)
                                   : std::to_string(id);
  }
  std::string draw_parameters() {
    const int edge = draw_below(next_id_ / kUserCount) * kUserCount + 1;
    return fmt::format(R"({{"age":{},"limit":700,"state":"done","edge":{}}})",
                       500 + draw_below(600), format_id(edge));
  }

  void write_edge(std::string_view operation, int id, std::string_view properties) {
    add_event(fmt::format(
        R"("op":"{}_edge","type":"BUY","id":{},"from":{{"label":"User","id":{}}},"to":{{"label":"Shop","id":0}}{})",
        operation, format_id(id), id % kUserCount,
        properties.empty() ? "" : fmt::format(R"(,"props":{{{}}})", properties)));
  }
  void update_edge(int id) { write_edge("upsert", id, draw_properties(times_[id])); }
  void add_random_event() {
    const int choice = draw_below(100);
    const int id = draw_below(next_id_);
    if (choice < 30) {
      insert_edge(draw_below(20) - 5);
    } else if (choice < 50) {
      write_edge("delete", choice < 40 ? id : deleted_count_++ + next_id_ / 2, "");
    } else if (choice < 98) {
      if (choice < 51) times_[id] = get_time() - draw_below(1100);
      update_edge(id);
    } else {
      add_event(fmt::format(R"("op":"delete_node","label":"User","id":{})", id % kUserCount));
    }
  }
  void apply_events() {
    get_or_throw(cluster_->apply_events(std::exchange(events_, {})));
    event_count_ = 0;
  }
  void apply_random_events(int count) {
    for (int index = 0; index < count; ++index) add_random_event();
    apply_events();
  }
  void change_ttl(int ttl_ms) {
    cluster_->change_catalog(get_or_throw(apply_schema(
        *cluster_->get_catalog(), get_or_throw(parse_schema_json(format_schema(ttl_ms))),
        SchemaConsent::kDataLoss)));
  }
  // Adds or drops the last of the further properties, which are named x0, x1, ...
  void change_padding_count(int padding_count) {
    options_.padding_count = padding_count;
    change_ttl(1000);
  }
  TimestampMs get_time() const {
    return InProcessCluster::kStartTime + static_cast<TimestampMs>(cluster_->get_epoch().value);
  }
  std::uint64_t count_cache_bytes() {
    std::uint64_t byte_count = 0;
    for (const auto& partition : cluster_->get_partitions())
      byte_count += partition->get_statistics().partial_aggregate_bytes;
    return byte_count;
  }

  Answer run_query(std::string_view text, std::string_view parameters, Epoch epoch, bool is_plain) {
    // Column batches share their loops with folds.
    cluster_->set_disabled_rules(
        PlannerRuleSet()
            .set(static_cast<std::size_t>(PlannerRule::kEdgeCounting), is_plain)
            .set(static_cast<std::size_t>(PlannerRule::kColumnBatches), is_plain));
    const WorkBudget initial_work = thread_charged_work;
    const Result<QueryOutcome> outcome = cluster_->run_query(text, parameters, epoch);
    if (!outcome) {
      EXPECT_EQ(outcome.get_error().code, ErrorCode::kEvaluationError)
          << text << ": " << outcome.get_error().message;
      return {{outcome.get_error().message}};
    }
    Answer answer{.edge_count = outcome->counters.edge_count,
                  .work = thread_charged_work - initial_work};
    for (const auto& row : outcome->rows) answer.rows.push_back(cluster_->format_row(row));
    return answer;
  }
  // Returns true if the query has read less than a quarter of the edges of the plain scan.
  bool check_query(std::string_view text, std::string_view parameters, Epoch epoch) {
    const Answer answer = run_query(text, parameters, epoch, false);
    const Answer expected = run_query(text, parameters, epoch, true);
    EXPECT_EQ(answer.rows, expected.rows) << text << parameters << " at epoch " << epoch.value;
    return 4 * answer.edge_count < expected.edge_count;
  }

 private:
  static constexpr int kUserCount = 397;

  std::string format_schema(int ttl_ms) const {
    std::string padding;
    for (int index = 0; index < options_.padding_count; ++index)
      padding += fmt::format(R"(,"x{}":"int")", index);
    return fmt::format(
        R"({{"nodes":{{"User":{{"id":"int"}},"Shop":{{"id":"int"}}}},"edges":{{"BUY":{{
            "endpoints":[["User","Shop"]],"id":"{}","ttl":{{"property":"at","duration":"PT{:.3f}S"}},
            "props":{{"at":"timestamp","due":"timestamp","amount":"int","fee":"float","ok":"bool",
                      "state":"string"{}}}}}}}}})",
        options_.has_string_ids ? "string" : "int", ttl_ms / 1000.0, padding);
  }
  void add_event(std::string_view fields) {
    events_ += fmt::format("{{\"seq\":{},{}}}\n", ++event_count_, fields);
  }
  void insert_edge(int age_ms) {
    times_.push_back(get_time() - age_ms);
    write_edge("upsert", next_id_++, draw_properties(times_.back()));
  }
  std::string draw_properties(TimestampMs time) {
    std::string properties = fmt::format(R"("at":{})", time);
    const auto add_property = [&](std::string_view name, std::string value,
                                  std::initializer_list<std::string_view> extremes = {}) {
      if (options_.has_extreme_values && extremes.size() > 0 && draw_below(600) == 0)
        value = draw_text(extremes);
      properties += fmt::format(R"(,"{}":{})", name, draw_below(10) == 0 ? "null" : value);
    };
    add_property("due", std::to_string(time + draw_below(3)));
    add_property("amount", std::to_string(1 + draw_below(1000)), {"0", "9223372036854775807"});
    add_property("fee", fmt::format("{:.2f}", draw_below(2000) * 0.01 - 5),
                 {"1e308", "5e-324", "-1e200", "-0.0"});
    add_property("ok", draw_below(3) == 0 ? "false" : "true");
    const int state = draw_below(1'000'000);
    add_property("state", state % 8 == 0
                              ? fmt::format(R"("a rare and long state {:0{}}")", state, state % 300)
                          : state % 2 == 0 ? R"("open")"
                                           : R"("done")");
    return properties;
  }

  Options options_;
  std::mt19937_64 random_;
  std::unique_ptr<InProcessCluster> cluster_;
  std::string events_;
  int event_count_ = 0;
  int next_id_ = 0;
  int deleted_count_ = 0;
  std::vector<TimestampMs> times_;  // By edge id.
};

// A random expression of numbers or booleans, some of whose operands are null or raise errors.
std::string draw_expression(ShopGraph& graph, bool is_bool, int depth) {
  static constexpr auto kBoolLeaves = std::to_array<std::string_view>(
      {"p.ok", "p.ok", "p.state = 'done'", "p.state IN ['open', $state]", "p.fee IS NULL",
       "p.state IS NOT NULL", "p.at < p.due", "p.due > datetime() - duration('PT0.5S')",
       "p.amount < $limit", "p.ok > false"});
  static constexpr auto kNumberLeaves = std::to_array<std::string_view>(
      {"p.amount", "p.amount", "p.fee", "p.fee", "$limit", "3", "0.5", "size(p.state)",
       "p.amount % 4", "9007199254740992 + p.amount", "9007199254741000.0"});
  static constexpr auto kBoolForms = std::to_array<std::string_view>(
      {"B AND B", "B OR B", "B AND B AND B", "B XOR B", "NOT B", "N < N", "N <= N", "N = N",
       "N <> N", "N > N", "N >= N", "N IS NULL", "coalesce(B, B)", "CASE WHEN B THEN B END"});
  static constexpr auto kNumberForms = std::to_array<std::string_view>(
      {"N + N", "N - N", "N * N", "N / N", "N % N", "-N", "abs(N)", "toFloat(N)", "coalesce(N, N)",
       "CASE WHEN B THEN N ELSE N END", "CASE WHEN B THEN N WHEN B THEN N END",
       "CASE N WHEN 3 THEN N WHEN N THEN N ELSE 1 END",
       "CASE p.state WHEN 'open' THEN N ELSE N END",
       "CASE WHEN p.amount % 4 > 0 THEN N / (p.amount % 4) END", "toInteger(B)"});
  if (depth == 0 || graph.draw_below(5) == 0)
    return fmt::format("({})",
                       is_bool ? graph.draw_text(kBoolLeaves) : graph.draw_text(kNumberLeaves));
  const std::string form =
      fmt::format("({})", is_bool ? graph.draw_text(kBoolForms) : graph.draw_text(kNumberForms));
  std::string text;
  for (std::size_t index = 0; index < form.size(); ++index) {
    const bool is_operand = (form[index] == 'B' || form[index] == 'N') &&
                            std::isalpha(form[index - 1]) == 0 &&
                            std::isalpha(form[index + 1]) == 0;
    text +=
        is_operand ? draw_expression(graph, form[index] == 'B', depth - 1) : form.substr(index, 1);
  }
  return text;
}

TEST(PartialAggregatesTest, BlocksKeepTheErrorsAndThePrecisionOfRows) {
  ShopGraph graph({.edge_count = 500});
  for (const auto& [condition, is_error] : {
           std::pair("9007199254740992 + p.amount % 2 > 9007199254740992.0", false),
           std::pair("p.amount % 4 > 0 AND 8 / (p.amount % 4) > 2", false),
           std::pair("8 / (p.amount % 4) > 2 OR p.amount > 0", true),
           std::pair("8 / (p.amount % 4) > 2", true),
           std::pair("9223372036854775000 + p.amount > 0", true),
       }) {
    const std::string text =
        fmt::format("{}RETURN sum(CASE WHEN {} THEN 1.0 ELSE 2.0 END)", kHub, condition);
    const Epoch epoch = graph.get_cluster().get_epoch();
    const Answer answer = graph.run_query(text, "{}", epoch, false);
    EXPECT_EQ(answer.rows, graph.run_query(text, "{}", epoch, true).rows) << text;
    EXPECT_EQ(answer.edge_count == 0, is_error) << text;
  }
}

TEST(PartialAggregatesTest, StoredAggregatesEqualScansAcrossDropsAndAdditions) {
  constexpr auto kColumns = std::to_array<std::string_view>({
      "sum(size(keys(p)))",
      "'x1' IN keys(p), count(*)",
      "sum(properties(p)[$name])",
      "sum(size(keys(p {.*})))",
      "sum(p[$name])",
      "sum(p.amount)",
      "count(DISTINCT CASE WHEN 'x1' IN keys(p) THEN c END)",
  });
  constexpr int kEdgeCount = 6000;
  ShopGraph graph({.edge_count = kEdgeCount, .has_string_ids = false, .padding_count = 2});
  int stored_count = 0;
  for (const int padding_count : {2, 1, 2, 3, 1, 3, 2}) {
    const Epoch old_epoch = graph.get_cluster().get_epoch();
    graph.change_padding_count(padding_count);
    for (int step = 0; step < 3; ++step) {
      for (const std::string_view columns : kColumns) {
        for (const Epoch epoch : {graph.get_cluster().get_epoch(), old_epoch}) {
          stored_count += graph.check_query(fmt::format("{}RETURN {}", kHub, columns),
                                            R"({"name":"x1"})", epoch);
        }
      }
      for (int count = 0; count < 20; ++count) {
        graph.write_edge(
            "upsert", kEdgeCount / 2 + graph.draw_below(kEdgeCount / 2),
            fmt::format(R"("at":{},"x{}":5)", graph.get_time(), graph.draw_below(padding_count)));
      }
      graph.apply_events();
    }
  }
  EXPECT_GT(stored_count, 50);
}

// Each text is new, so no list has stored aggregates for it.
TEST(PartialAggregatesTest, BlocksEqualRowsForRandomExpressions) {
  int fast_count = 0;
  int error_count = 0;
  constexpr int kQueryCount = 150;
  for (const bool has_extreme_values : {false, true}) {
    ShopGraph graph({.seed = 2 * std::uint64_t(GTEST_FLAG_GET(random_seed)) + has_extreme_values,
                     .edge_count = 1500,
                     .has_string_ids = has_extreme_values,
                     .has_extreme_values = has_extreme_values});
    for (int count = 0; count < kQueryCount && !HasFailure(); ++count) {
      graph.apply_random_events(4);
      std::string text = fmt::format("{}WHERE p.id <> $edge AND ", kHub);
      text += draw_expression(graph, true, graph.draw_below(3));
      text += " RETURN count(*), ";
      if (count % 4 == 0)
        text += draw_expression(graph, true, 1) + " AS flag, p.state > 'e' AS late, ";
      text += graph.draw_text(kFunctions);
      text += draw_expression(graph, false, 1 + graph.draw_below(3));
      const std::string parameters = graph.draw_parameters();
      const Epoch epoch = graph.get_cluster().get_epoch() - std::min(count, graph.draw_below(20));
      const Answer answer = graph.run_query(text, parameters, epoch, false);
      const Answer expected = graph.run_query(text, parameters, epoch, true);
      EXPECT_EQ(answer.rows, expected.rows) << text << parameters;
      fast_count += 4 * answer.work < 3 * expected.work ? 1 : 0;
      error_count += expected.work == 0 ? 1 : 0;
    }
  }
  EXPECT_GT(fast_count, kQueryCount / 3);
  EXPECT_GT(error_count, 0);
  EXPECT_LT(error_count, kQueryCount);
}

std::string draw_query(ShopGraph& graph) {
  std::string text(graph.draw_text(kPatterns));
  text += fmt::format("WHERE {}", graph.draw_text(kWindows));
  for (int count = graph.draw_below(3); count > 0; --count)
    text += fmt::format(" AND {}", graph.draw_text(kFilters));
  text += fmt::format(" RETURN {}", graph.draw_text(kOtherColumns));
  for (int count = 1 + graph.draw_below(2); count > 0; --count) {
    const std::string_view function = graph.draw_text(kFunctions);
    text += fmt::format(", {}({}) AS value{}", function, graph.draw_text(kNumbers), count);
  }
  return text;
}

// Adds the number of answers from partial aggregates in each situation to `fast_counts`.
void run_random_history(std::uint64_t seed, std::map<std::string, int>& fast_counts) {
  const bool is_wide = seed % 4 != 3;
  ShopGraph graph({.seed = seed,
                   .edge_count = is_wide ? 1000 : 5000,
                   .has_string_ids = seed % 3 != 1,
                   .padding_count = is_wide ? 240 : 0,
                   .has_extreme_values = seed % 5 >= 3,
                   .cluster = {.partition_count = 2,
                               .work_budget = seed % 2 == 0 ? 300 : 50'000,
                               .settings = {.threshold_shift = seed / 2 % 2 == 0 ? 6 : 0}}});
  InProcessCluster& cluster = graph.get_cluster();
  std::vector<std::string> queries(4);
  for (std::string& query : queries) query = draw_query(graph);
  Epoch horizon = cluster.get_epoch();
  const auto run_maintenance = [&] {
    for (const auto& partition : cluster.get_partitions()) {
      partition->advance_horizon(horizon);
      if (graph.draw_below(2) == 0) partition->run_maintenance_step(graph.draw_below(5000));
    }
  };
  int remaining_interruption_count = 0;
  cluster.slice_callback = [&] {
    if (graph.draw_below(8) != 0 || remaining_interruption_count-- <= 0) return;
    graph.apply_random_events(3);
    run_maintenance();
  };
  std::string situation = "initial";
  for (int step = 0; step < 60 && !testing::Test::HasFailure(); ++step) {
    graph.apply_random_events(1 + graph.draw_below(20));
    if (step % 20 == 12) {
      graph.change_ttl(800 + graph.draw_below(400));
      situation = "changed TTL";
    } else if (step == 22) {
      horizon = cluster.get_epoch();
      for (auto& partition : cluster.get_partitions()) {
        partition = get_or_throw(
            graph_test::load_checkpoint(graph_test::write_checkpoint(*partition, horizon)));
      }
      situation = "restarted";
    } else if (step == 42 || (step == 47 && seed % 2 == 1)) {
      const Catalog& catalog = *cluster.get_catalog();
      cluster.split_node(catalog.make_key(*catalog.schema.find_label(step == 42 ? "Shop" : "User"),
                                          Scalar::make_int(step == 42 ? 0 : 1)));
      situation = "split";
    }
    if (cluster.get_epoch().value > horizon.value + 10) horizon = cluster.get_epoch() - 10;
    run_maintenance();
    remaining_interruption_count = 2;
    for (const std::string& query : queries) {
      if (graph.draw_below(4) == 0) continue;
      const Epoch epoch = cluster.get_epoch();
      const int fast_count = graph.check_query(query, graph.draw_parameters(), epoch) ? 1 : 0;
      fast_counts[situation] += fast_count;
      fast_counts[seed % 3 == 1 ? "int ids" : "string ids"] += fast_count;
      if (query.find("$edge") != std::string::npos) fast_counts["excluded edge"] += fast_count;
      if (epoch == horizon || graph.draw_below(2) == 0) continue;
      const Epoch older = horizon + graph.draw_below(epoch.value - horizon.value);
      fast_counts["older epoch"] +=
          graph.check_query(query, graph.draw_parameters(), older) ? 1 : 0;
    }
  }
}

// With --gtest_random_seed and --gtest_repeat, it runs further histories.
TEST(PartialAggregatesTest, EqualPlainScansInRandomHistories) {
  static std::uint64_t next_seed = 1000 * std::uint64_t(GTEST_FLAG_GET(random_seed));
  std::map<std::string, int> fast_counts;
  for (int count = 0; count < 8 && !HasFailure(); ++count) {
    SCOPED_TRACE(fmt::format("seed {}", next_seed));
    run_random_history(next_seed++, fast_counts);
  }
  for (const char* situation : {"initial", "changed TTL", "restarted", "split", "int ids",
                                "string ids", "excluded edge", "older epoch"}) {
    EXPECT_GT(fast_counts[situation], 20) << situation;
  }
  RecordProperty("fast_counts", fmt::format("{}", fast_counts));
}

class PartialAggregateCostTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kEdgeCount = 40'000;

  Answer run_query(std::string_view clauses, std::string_view parameters = "{}") {
    return graph_.run_query(fmt::format("{}{}", kHub, clauses), parameters,
                            graph_.get_cluster().get_epoch(), false);
  }

  ShopGraph graph_{
      {.edge_count = kEdgeCount, .has_string_ids = GetParam(), .cluster = {.work_budget = 4000}}};
};
INSTANTIATE_TEST_SUITE_P(IdTypes, PartialAggregateCostTest, testing::Bool());

TEST_P(PartialAggregateCostTest, WarmQueryReadsOnlyChangesAndWindowEnds) {
  for (const char* clauses : {
           "AND NOT p.ok RETURN count(p)",
           "AND p.state = 'done' RETURN count(*), avg(p.amount / 100.0), stDev(p.amount)",
           "AND p.id <> $edge RETURN avg(CASE WHEN p.ok AND p.amount < 200 THEN 1.0 ELSE 0.0 END)",
           "AND p.id <> $edge RETURN count(p.due), max(p.amount)",
           "AND p.amount % 2 = 0 AND p.amount < $limit RETURN p.ok, sum(p.fee)",
       }) {
    const std::string text = fmt::format("WHERE {} {}", kWindows[1], clauses);
    for (int count = 0; count < 4; ++count)
      run_query(text, fmt::format(R"({{"age":2000,"limit":700,"edge":{}}})", graph_.format_id(1)));
    graph_.apply_random_events(20);
    const std::string parameters = graph_.draw_parameters();
    EXPECT_LT(run_query(text, parameters).edge_count, 1000U) << clauses;
    EXPECT_TRUE(graph_.check_query(fmt::format("{}{}", kHub, text), parameters,
                                   graph_.get_cluster().get_epoch() - 1));
  }
}

TEST_P(PartialAggregateCostTest, ChangesJoinTilesUntilAReadSplitsThem) {
  const std::string text =
      fmt::format("{}WHERE {} AND p.id <> $edge RETURN count(*), stDev(p.fee), sum(p.amount % 7)",
                  kHub, kWindows[1]);
  const auto run_window = [&](int age_ms, int epoch_distance = 0) {
    const std::string parameters =
        fmt::format(R"({{"age":{},"edge":{}}})", age_ms, graph_.format_id(kEdgeCount / 3));
    const Epoch epoch = graph_.get_cluster().get_epoch() - epoch_distance;
    const Answer answer = graph_.run_query(text, parameters, epoch, false);
    EXPECT_EQ(answer.rows, graph_.run_query(text, parameters, epoch, true).rows) << age_ms;
    return answer;
  };
  const auto change_edges = [&] {
    for (int count = 0; count < 1000; ++count) graph_.update_edge(graph_.draw_below(kEdgeCount));
    graph_.apply_events();
  };
  for (int count = 0; count < 2; ++count) run_window(2000);
  for (int count = 0; count < 3; ++count) {
    change_edges();
    run_window(2000);
  }
  EXPECT_LT(run_window(2000).edge_count, 1000U);
  run_window(2000, 1);
  // The new bound is within a joined tile. Its parts stay separate while changes are few.
  EXPECT_GT(run_window(500, 1).edge_count, 2500U);
  graph_.apply_random_events(20);
  for (const int age_ms : {500, 497, 494}) EXPECT_LT(run_window(age_ms).edge_count, 1000U);
}

TEST_P(PartialAggregateCostTest, AbandonedQueriesWarmTheListInShortSteps) {
  struct Timeout {};
  // The first is evaluated column by column, and the second row by row.
  for (const auto& [clauses, slices_per_query] :
       {std::pair("RETURN stDev(p.amount / 3.0)", 3),
        std::pair("RETURN stDev(atan2(p.amount, p.fee))", 20)}) {
    int slice_count = 0;
    WorkBudget previous_work = thread_charged_work;
    graph_.get_cluster().slice_callback = [&, limit = slices_per_query] {
      EXPECT_LT(thread_charged_work - std::exchange(previous_work, thread_charged_work), 20'000);
      if (++slice_count % limit == 0) throw Timeout();
    };
    int timeout_count = 0;
    for (; timeout_count < 20; ++timeout_count) {
      try {
        run_query(clauses);
        break;
      } catch (const Timeout&) {
        continue;
      }
    }
    EXPECT_GT(timeout_count, 2) << clauses;
    EXPECT_LT(timeout_count, 20) << clauses;
  }
}

TEST_P(PartialAggregateCostTest, OnlyRepeatedParametersTakeMemoryUntilTheHorizonPasses) {
  constexpr std::string_view kClauses = "RETURN sum(p.amount % $limit)";
  for (int limit = 1; limit <= 10; ++limit)
    run_query(kClauses, fmt::format(R"({{"limit":{}}})", limit));
  EXPECT_LT(graph_.count_cache_bytes(), 2000U);
  run_query(kClauses, R"({"limit":10})");
  EXPECT_GT(graph_.count_cache_bytes(), 20'000U);
  EXPECT_LT(graph_.count_cache_bytes(), 4U * kEdgeCount);
  for (int count = 0; count < 5; ++count) {
    graph_.apply_random_events(1);
    graph_.get_cluster().get_partitions()[0]->advance_horizon(graph_.get_cluster().get_epoch());
  }
  EXPECT_EQ(graph_.count_cache_bytes(), 0U);
}

TEST_P(PartialAggregateCostTest, MemoryShortageDiscardsThem) {
  constexpr std::string_view kClauses = "RETURN sum(p.amount % 7)";
  const Answer expected = run_query(kClauses);
  run_query(kClauses);
  EXPECT_GT(graph_.count_cache_bytes(), 20'000U);
  Partition& partition = *graph_.get_cluster().get_partitions()[0];
  partition.limit_cache_growth(0);
  const MaintenanceLimits limits{.spare_bytes = 0};
  while (partition.has_maintenance_work(limits)) partition.run_maintenance_step(1000, limits);
  EXPECT_EQ(run_query(kClauses).rows, expected.rows);
  EXPECT_EQ(graph_.count_cache_bytes(), 0U);
  partition.limit_cache_growth(5000);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(run_query(kClauses).rows, expected.rows);
  EXPECT_GT(graph_.count_cache_bytes(), 4000U);
  EXPECT_LT(graph_.count_cache_bytes(), 8000U);
}

TEST_P(PartialAggregateCostTest, ErrorIsRaisedOnlyIfItsEdgeMatches) {
  const std::string text =
      fmt::format("{}WHERE {} AND p.id <> $edge RETURN sum(1000 / p.amount)", kHub, kWindows[1]);
  const auto has_error = [&](int age_ms, int excluded_id, Epoch epoch) {
    const std::string parameters =
        fmt::format(R"({{"age":{},"edge":{}}})", age_ms, graph_.format_id(excluded_id));
    graph_.check_query(text, parameters, epoch);
    return graph_.run_query(text, parameters, epoch, false).rows[0].find("zero") !=
           std::string::npos;
  };
  const Epoch first = graph_.get_cluster().get_epoch();
  EXPECT_FALSE(has_error(900, 0, first));
  graph_.write_edge("upsert", 7, fmt::format(R"("at":{},"amount":0)", graph_.get_time() - 500));
  graph_.apply_events();
  EXPECT_TRUE(has_error(900, 0, first + 1));
  EXPECT_FALSE(has_error(900, 7, first + 1));
  EXPECT_FALSE(has_error(501, 0, first + 1));
  EXPECT_FALSE(has_error(900, 0, first));
  graph_.write_edge("delete", 7, "");
  graph_.apply_events();
  EXPECT_FALSE(has_error(900, 0, first + 2));
  EXPECT_TRUE(has_error(900, 0, first + 1));
}

}  // namespace
}  // namespace epochgraph
