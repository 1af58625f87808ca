// The rules tie_bound, index_scan_prefilter and membership_prefilter: each answer against that of
// the plan without bounds and prefilters, also at an old epoch, and the work that each rule saves.
#include <gmock/gmock.h>

#include "tests/queries/in_process_cluster.h"

namespace epochgraph {
namespace {

constexpr int kAccountCount = 6000;
constexpr int kDayCount = 30;

struct Layout {
  std::uint32_t partition_count;
  std::int64_t work_budget;
  bool splits_hub;
  bool has_null_days;
  int threshold_shift = 0;
};

// Account 0 receives one SENT edge from each account, and one PAID edge with a wide id, which is in
// time order. `day` and `fee` are random with many ties, and `batch` increases with the id of SENT.
class ScanBoundsTest : public testing::TestWithParam<Layout> {
 protected:
  ScanBoundsTest() {
    for (int id = 0; id < kAccountCount; ++id) add_account_events(id);
    apply_events();
    if (GetParam().splits_hub)
      cluster_->split_node(cluster_->get_catalog()->make_key(LabelId(0), Scalar::make_int(0)));
  }

  void add_event(std::string_view fields) {
    events_ += fmt::format("{{\"seq\":{},{}}}\n", ++event_count_, fields);
  }
  void add_account_events(int id) {
    static constexpr std::array kCountries{
        R"("US")",           R"("DE")", R"("FR")", R"("")", R"("United States")",
        R"("United Stars")", "null"};
    add_event(fmt::format(
        R"("op":"upsert_node","label":"Account","id":{},"props":{{"country":{},"risk":{},"tier":{}}})",
        id, kCountries[random_() % kCountries.size()], random_() % 1000, random_() % 20));
    for (const bool is_paid : {false, true}) {
      const bool is_null = GetParam().has_null_days && random_() % 1500 == 0;
      add_event(fmt::format(
          R"("op":"upsert_edge","type":"{}","from":{{"label":"Account","id":{}}},)"
          R"("to":{{"label":"Account","id":0}},"id":{},)"
          R"("props":{{"at":{},"day":{},"fee":{},"batch":{}}})",
          is_paid ? "PAID" : "SENT", id, is_paid ? (id * 7919LL % kAccountCount + 1) << 42 : id,
          InProcessCluster::kStartTime - id,
          is_null ? "null" : std::to_string(random_() % kDayCount),
          static_cast<int>(random_() % 9) * 0.5 - 4, id / 7));
    }
  }
  void apply_events() { get_or_throw(cluster_->apply_events(std::exchange(events_, {}))); }

  // Sets `counters_`.
  std::vector<std::string> query_rows(const std::string& text, Epoch epoch,
                                      std::initializer_list<PlannerRule> disabled_rules = {}) {
    PlannerRuleSet rules;
    for (const PlannerRule rule : disabled_rules) rules.set(static_cast<std::size_t>(rule));
    cluster_->set_disabled_rules(rules);
    const QueryOutcome outcome = get_or_throw(cluster_->run_query(text, "{}", epoch));
    counters_ = outcome.counters;
    std::vector<std::string> rows;
    for (const std::vector<Value>& row : outcome.rows) rows.push_back(cluster_->format_row(row));
    return rows;
  }
  // Compares at the loaded epoch, and at it and the next one after a fifth of the graph changed.
  void expect_unoptimized_answers(const std::vector<std::string>& texts) {
    const Epoch loaded_epoch = cluster_->get_epoch();
    const auto compare_answers = [&](Epoch epoch) {
      for (const std::string& text : texts) {
        const std::vector<std::string> expected =
            query_rows(text, epoch, {PlannerRule::kSortBound, PlannerRule::kScanPrefilter});
        EXPECT_EQ(query_rows(text, epoch), expected) << text << " at epoch " << epoch.value;
      }
    };
    compare_answers(loaded_epoch);
    for (int id = 1; id < kAccountCount; id += 5) add_account_events(id);
    for (int id = 2; id < kAccountCount; id += 50)
      add_event(fmt::format(R"("op":"delete_node","label":"Account","id":{})", id));
    apply_events();
    compare_answers(loaded_epoch);
    compare_answers(cluster_->get_epoch());
  }

  std::unique_ptr<InProcessCluster> cluster_ = get_or_throw(InProcessCluster::create(
      R"({"nodes": {"Account": {"id": "int", "index": ["risk"],
                                "props": {"country": "string", "risk": "int", "tier": "int"}}},
          "edges": {
            "SENT": {"endpoints": [["Account", "Account"]], "id": "int",
                     "props": {"at": "timestamp", "day": "int", "fee": "float", "batch": "int"}},
            "PAID": {"endpoints": [["Account", "Account"]], "id": "int",
                     "props": {"at": "timestamp", "day": "int", "fee": "float", "batch": "int"}}}})",
      {.partition_count = GetParam().partition_count,
       .work_budget = GetParam().work_budget,
       .retains_epochs = true,
       .settings = {.threshold_shift = GetParam().threshold_shift}}));
  std::mt19937 random_{1};
  std::string events_;
  int event_count_ = 0;
  QueryCounters counters_;
};
INSTANTIATE_TEST_SUITE_P(Layouts, ScanBoundsTest,
                         testing::Values(Layout{1, 10'000, false, false}, Layout{3, 7, false, true},
                                         Layout{2, 500, true, true}));

// The last two layouts have small pages, so a cursor travels to the coordinator and back.
class ScanBoundsAnswerTest : public ScanBoundsTest {};
INSTANTIATE_TEST_SUITE_P(Layouts, ScanBoundsAnswerTest,
                         testing::Values(Layout{1, 10'000, false, false},
                                         Layout{3, 7, false, true, 10},
                                         Layout{2, 500, true, true, 14}));

TEST_P(ScanBoundsAnswerTest, TieBoundsKeepTheAnswers) {
  std::vector<std::string> texts;
  for (const char* match :
       {"<-[t:SENT]-(a)", "<-[t:PAID]-(a) WHERE t.day < 20", "<-[t]-(a) WHERE t.day = 7",
        "<-[t:SENT]-(a) WHERE t.day > -2 AND t.day < 9 AND a.risk < 20",
        "<-[t:SENT]-(a) WHERE t.day >= 3 AND t.day <= 20 AND a.tier < 9"}) {
    for (const char* key : {"day DESC", "day", "fee DESC", "batch DESC"}) {
      for (const char* rest : {"t.id LIMIT 10", "t.id DESC, a.id SKIP 4 LIMIT 3"}) {
        texts.push_back(
            fmt::format("MATCH (:Account {{id: 0}}){} RETURN t.id, t.day, a.id ORDER BY t.{}, {}",
                        match, key, rest));
      }
    }
  }
  texts.emplace_back(
      "MATCH (:Account {id: 0})<-[t:SENT]-() WHERE t.day < 9 RETURN t.id ORDER BY t.day DESC, t.id "
      "LIMIT 500");
  texts.emplace_back(
      "UNWIND [5, 29] AS last RETURN COLLECT { MATCH (:Account {id: 0})<-[t:SENT]-() "
      "WHERE t.day <= last RETURN t.id ORDER BY t.day DESC, t.id LIMIT 4 } ORDER BY last");
  expect_unoptimized_answers(texts);
}

TEST_P(ScanBoundsTest, TieBoundsSkipTheEdgesThatTieWithTheLastRow) {
  for (const char* rest : {"WHERE t.day <= 20 RETURN t.id ORDER BY t.day DESC, t.id LIMIT 3",
                           "RETURN t.id ORDER BY t.day, t.id DESC LIMIT 3",
                           "RETURN t.id ORDER BY t.fee DESC, t.id LIMIT 3"}) {
    const std::string text = fmt::format("MATCH (:Account {{id: 0}})<-[t:SENT]-() {}", rest);
    EXPECT_EQ(query_rows(text, cluster_->get_epoch(), {PlannerRule::kTieBound}).size(), 3);
    const std::uint64_t unbounded_count = counters_.edge_count;
    query_rows(text, cluster_->get_epoch());
    EXPECT_LT(2 * counters_.edge_count, unbounded_count) << text;
  }
}

TEST_P(ScanBoundsTest, EdgesWithTheBestValueOfTheirFilterAreReadFirst) {
  for (const char* rest : {"t.day < 20 RETURN t.id ORDER BY t.day DESC, t.id LIMIT 10",
                           "t.day >= 5 RETURN t.id ORDER BY t.day, t.id LIMIT 10"}) {
    query_rows(fmt::format("MATCH (:Account {{id: 0}})<-[t:SENT]-() WHERE {}", rest),
               cluster_->get_epoch());
    // Each page of each partition has its own sink.
    EXPECT_LE(counters_.edge_count, 12 * counters_.sub_request_count) << rest;
  }
}

TEST_P(ScanBoundsTest, IncreasingValuesAreReadFromTheirBetterEnd) {
  query_rows(
      "MATCH (:Account {id: 0})<-[t:SENT]-() RETURN t.id ORDER BY t.batch DESC, t.id LIMIT 3",
      cluster_->get_epoch());
  EXPECT_LT(counters_.edge_count, 100);
}

TEST_P(ScanBoundsAnswerTest, PrefiltersKeepTheAnswers) {
  std::vector<std::string> texts;
  for (const char* start : {"a.risk > 100 AND", "a.risk > 990 AND", ""}) {
    for (const char* predicate :
         {"a.country IN ['US', 'FR']", "a.country IN ['United States', '', null]",
          "a.tier IN [3, 4.0, 5.5]", "a.tier IN []", "a.tier IN [1, 2] AND a.tier IN [2, 3]",
          "a.country > 'DE' AND a.country IN ['DE', 'US'] AND a.tier < 7", "NOT a.tier IN [1]",
          "a.tier IN range(3, 40)"}) {
      texts.push_back(fmt::format("MATCH (a:Account) WHERE {} {} RETURN count(*), sum(a.id)", start,
                                  predicate));
    }
  }
  texts.emplace_back(
      "MATCH (a:Account)-[t:SENT]->() WHERE a.risk > 100 AND t.day < 9 "
      "RETURN t.id ORDER BY t.fee DESC, t.id LIMIT 5");
  expect_unoptimized_answers(texts);
}

TEST_P(ScanBoundsTest, WideIndexRangesSkipNodesOutsideAValueList) {
  const std::string text =
      "MATCH (a:Account) WHERE a.risk > 100 AND a.country IN ['FR', 'XX'] RETURN count(*)";
  query_rows(text, cluster_->get_epoch());
  EXPECT_LT(counters_.node_count, kAccountCount / 5);
  for (const auto rule : {PlannerRule::kIndexScanPrefilter, PlannerRule::kMembershipPrefilter}) {
    query_rows(text, cluster_->get_epoch(), {rule});
    EXPECT_GT(counters_.node_count, kAccountCount / 2);
  }
}

}  // namespace
}  // namespace epochgraph
