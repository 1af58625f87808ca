// Spellings that only a planner rule makes cheap: each reads a small part of what it reads without
// that rule, and returns the same rows.
#include <set>

#include "tests/queries/payment_graph.h"

namespace epochgraph {
namespace {

using enum PlannerRule;

struct Spelling {
  PlannerRule rule;
  std::uint64_t max_read_count;
  const char* text;
};

constexpr std::string_view kParameters = R"({"type": "OWNS", "three": 3, "element": "n1-0-5"})";

constexpr Spelling kSpellings[] = {
    {kPatternNarrowing, 10,
     "MATCH (:Merchant {id: 0})-[r]-(c) WITH * WHERE type(r) = 'OWNS' RETURN c.id"},
    {kPatternNarrowing, 10, "MATCH (:Merchant {id: 0})-[r]-(c) WHERE $type = type(r) RETURN c.id"},
    {kPatternNarrowing, 10,
     "RETURN COUNT { MATCH (:Merchant {id: 0})-[r]-() WITH r WHERE r:LINKED OR NOT type(r) IN "
     "['PAID'] }"},
    {kPatternNarrowing, 20,
     "MATCH (:Merchant {id: 0})-[r*1..2]-() WHERE all(e IN r WHERE type(e) IN [$type]) RETURN "
     "count(*)"},
    {kPatternNarrowing, 101, "MATCH (n) WITH n WHERE 'Merchant' IN labels(n) RETURN sum(n.id)"},
    {kLengthBound, 10,
     "MATCH p = (:Card {id: 'c1'})-[:LINKED*..200]->(c) WHERE length(p) <= 3 RETURN c.id"},
    {kLengthBound, 10,
     "MATCH (:Card {id: 'c1'})-[r:LINKED*..200]->(c) WHERE 1 < size(r) < 4 RETURN c.id"},
    {kLengthBound, 10,
     "MATCH p = (:Card {id: 'c1'})-[:LINKED]->()-[:LINKED*0..200]->(c) WHERE $three > length(p) "
     "RETURN c.id"},
    {kLengthBound, 20,
     "MATCH p = (:Card {id: 'c1'})-[:LINKED*..20]->()-[:LINKED*..20]->(c) WHERE length(p) = 3 "
     "RETURN c.id"},
    {kLengthBound, 20,
     "MATCH p = (:Card {id: 'c1'})(()-[:LINKED]->()-[:LINKED]->()){1,200}(c) WHERE length(p) <= 5 "
     "RETURN c.id"},
    {kQuantifierPushdown, 30,
     "MATCH (s:Card {id: 'c1'})((a)-[:LINKED]->(b) WHERE b.region < s.region + 4){1,400}(c) RETURN "
     "c.id"},
    {kQuantifierPushdown, 30,
     "MATCH (:Card {id: 'c1'})(()-[:LINKED]->(b)-[:LINKED]->()){1,200}(c) WHERE none(n IN b WHERE "
     "n.region = 6) RETURN c.id"},
    {kQuantifierPushdown, 30,
     "MATCH p = (:Card {id: 'c1'})-[:LINKED*..200]->(c) WHERE all(n IN nodes(p)[1..-1] WHERE 1 < "
     "n.region < 6) RETURN c.id"},
    {kQuantifierPushdown, 30,
     "MATCH p = (:Card {id: 'c1'})-[:LINKED]->{0,200}(c) WHERE none(n IN tail(nodes(p)) WHERE "
     "n.region IN [1, 6]) RETURN c.id"},
    {kQuantifierPushdown, 30,
     "MATCH p = (c)<-[:LINKED*..200]-(:Card {id: 'c1'}) WHERE all(n IN nodes(p)[..-1] WHERE 1 < "
     "n.region < 6) RETURN c.id"},
    {kQuantifierPushdown, 20,
     "MATCH (:Card {id: 'c5'})(()-[p:PAID]->()<-[q:PAID]-() WHERE q.id = p.id + 1){1}(c) RETURN "
     "c.id"},
    {kTwoEndedLoop, 300,
     "MATCH (:Card {id: 'c5'})((a)-[r]-() WHERE type(r) <> 'OWNS'){3}(:Card {id: 'c9'}) RETURN a"},
    {kTwoEndedLoop, 300, "MATCH p = (:Card {id: 'c5'})-[*3]-(:Card {id: 'c9'}) RETURN p"},
    {kTwoEndedLoop, 300,
     "MATCH p = (:Card {id: 'c5'})-[*..3]-(:Card {id: 'c9'}) WHERE none(n IN nodes(p) WHERE "
     "toString(n.id) = 'c8') RETURN length(p), count(*)"},
    {kTwoEndedLoop, 2,
     "MATCH p = (:Card {id: 'c5'})-[:LINKED*..200]-(:Card {id: 'absent'}) RETURN count(p)"},
    {kEarlyConstantFilter, 0,
     "MATCH (:Merchant {id: 0})<--(c) WITH DISTINCT c WHERE $three = 2 RETURN sum(c.tier)"},
    {kEdgeIdSeeks, 3,
     "MATCH (:Merchant {id: 0})<-[p:PAID]-() WHERE p.id IN [7, $three, 7] RETURN p.fee"},
    {kElementIdStart, 2, "MATCH (n) WHERE elementId(n) = $element RETURN n.id"},
    {kElementIdStart, 5,
     "MATCH (c:Card {id: 'c5'}) MATCH (n) WHERE elementId(n) IN [elementId(c), $element, "
     "'n1-0-06', 'n1-1-7', 'n1-0-fff', 'n9-0-1', 'n', '', null] RETURN n.id"},
    {kElementIdStart, 20,
     "MATCH (:Card {id: 'c5'})-[p:PAID {id: 10}]->() WITH elementId(p) AS element MATCH (a)-[r]-() "
     "WHERE elementId(r) = element RETURN a.id, r.id"},
    {kUnionStart, 40, "MATCH (c:Card) WHERE c.tier = 7 OR c.region = 7 RETURN c.id, c.tier"},
    {kUnionStart, 200,
     "UNWIND [1, 2, 1] AS n MATCH (c:Card)-[:LINKED]->(d) WHERE c.id = 'c' + n OR c.tier > 498 OR "
     "(c.region IN [n] AND c.tier <> 2) RETURN n, d.id"},
    {kOrToIn, 10,
     "MATCH (c:Card) MATCH (c)-[:LINKED]->(d) WHERE c.id = 'c5' OR c.id = 'c' + $three RETURN "
     "d.id ORDER BY d.id"},
    {kOrToIn, 12, "MATCH (c:Card) WITH c WHERE c.tier = $three OR c.tier = $three + 1 RETURN c.id"},
    {kMatchMerge, 30,
     "UNWIND ['c5', 'c9'] AS i MATCH (a)-->(b) MATCH (b)-->(c:Card {id: i}) WHERE c <> a RETURN "
     "a.id"},
    {kPredicateMove, 10,
     "UNWIND ['c5', 'c9'] AS i MATCH (a)-[:LINKED]->(b) WITH * WHERE b.id = i RETURN a.id"},
    {kCountBound, 102,
     "MATCH (m:Merchant {id: 0}) RETURN COUNT { (m)<-[p]-() WHERE p.id % 1 = 0 } < 100"},
    {kCountBound, 505,
     "MATCH (m:Merchant) WHERE $three < size([(m)<-[p]-() WHERE p.id % 1 = 0 | p]) RETURN "
     "count(*)"},
    {kStringSetPushdown, 0,
     "MATCH (:Merchant {id: 0})<-[p]-() WHERE p.status IN ['lost', $type] RETURN count(*)"},
    {kSortBound, 60,
     "MATCH (:Merchant {id: 0})<-[p:PAID]-() RETURN p.id ORDER BY p.id DESC LIMIT 10"},
};

// Any rows satisfy these. The tests append LIMIT.
constexpr Spelling kLimitedSpellings[] = {
    {kDistinctLimit, 100, "MATCH (:Merchant {id: 0})<--(c) RETURN DISTINCT c"},
    {kDistinctLimit, 100, "MATCH (c:Card) RETURN DISTINCT c.region"},
    {kDistinctLimit, 200, "UNWIND [0, 1] AS i MATCH (:Merchant {id: i})<--(c) RETURN DISTINCT c"},
    {kOptionalLimit, 2500, "MATCH (m:Merchant {id: 0}) OPTIONAL MATCH (m)<--(c) RETURN c.id"},
    {kOrdinalLimit, 100, "UNWIND [0, 1] AS i MATCH (:Merchant {id: i})<-[p]-() RETURN [i, p.id]"},
};

class SpellingTest : public testing::TestWithParam<bool> {
 protected:
  PaymentGraph graph_{{.partition_count = 4, .server_count = 2}, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(SplitHub, SpellingTest, testing::Bool());

TEST_P(SpellingTest, RulesKeepTheRowsAndBoundTheReads) {
  for (const auto& [rule, max_read_count, text] : kSpellings) {
    SCOPED_TRACE(text);
    const PaymentGraph::Answer expected = graph_.run_without(rule, text, kParameters);
    const PaymentGraph::Answer answer = graph_.run_query(text, kParameters);
    EXPECT_FALSE(answer.rows.empty());
    EXPECT_EQ(answer.rows, expected.rows);
    EXPECT_LE(answer.count_reads(), max_read_count);
    EXPECT_GT(expected.count_reads(), 10 * max_read_count);
  }
}

TEST_P(SpellingTest, BoundedCountsCompareExactly) {
  const auto answer = graph_.run_query(
      "MATCH (m:Merchant {id: 1}) RETURN COUNT { (m)<--() } = 30, COUNT { (m)<--(c) WHERE c.region "
      ">= 0 } = 29, "
      "COUNT { (m)<--(c) WHERE c.region >= 0 } <= 29.5, COUNT { (m)<--() } > -1, COUNT { (m)<--() "
      "} < null");
  EXPECT_THAT(answer.rows, testing::ElementsAre("[true,false,false,true,null]"));
}

TEST_P(SpellingTest, HubGuardReadsPartOfTheHub) {
  const auto answer = graph_.run_query("RETURN COUNT { (:Merchant {id: 0})<--() } < 100");
  EXPECT_THAT(answer.rows, testing::ElementsAre("[false]"));
  EXPECT_LT(answer.count_reads(), 3000U);
}

TEST_P(SpellingTest, LimitStopsEarly) {
  for (const auto& [rule, max_read_count, text] : kLimitedSpellings) {
    const std::vector<std::string> rows = graph_.run_query(text).rows;
    const std::multiset<std::string> all_rows(rows.begin(), rows.end());
    for (const std::string& limited :
         {fmt::format("{} LIMIT 5", text),
          fmt::format("UNWIND COLLECT {{ {} AS value LIMIT 5 }} AS row RETURN row", text)}) {
      SCOPED_TRACE(limited);
      PaymentGraph::Answer answer = graph_.run_query(limited);
      std::ranges::sort(answer.rows);
      EXPECT_EQ(answer.rows.size(), 5U);
      EXPECT_TRUE(std::ranges::includes(all_rows, answer.rows));
      EXPECT_LE(answer.count_reads(), max_read_count);
      EXPECT_GT(graph_.run_without(rule, limited).count_reads(), 2 * max_read_count);
    }
  }
}

TEST_P(SpellingTest, LimitKeepsTheOrderOfUnwind) {
  for (const char* clauses : {"MATCH (:Merchant {id: i})<--(c) WITH i, c",
                              "MATCH (:Merchant {id: i})<--()-[:LINKED]->(c) WITH DISTINCT i, c",
                              "OPTIONAL MATCH (:Merchant {id: i})<--(c) WITH i, c"}) {
    const auto answer = graph_.run_query(
        fmt::format("UNWIND [7, 3, 0, 1] AS i {} LIMIT 65 RETURN i, count(c)", clauses));
    EXPECT_THAT(answer.rows, testing::ElementsAre("[7,30]", "[3,30]", "[0,5]")) << clauses;
    EXPECT_LT(answer.count_reads(), 4500U) << clauses;
  }
}

TEST_P(SpellingTest, LimitStopsEarlyForEachArgument) {
  for (const char* clauses :
       {"MATCH (m)<--(c) RETURN c.id", "MATCH (m)<--(c) RETURN DISTINCT c",
        "OPTIONAL MATCH (m)<--(c) RETURN c", "UNWIND [1, 2] AS n MATCH (m)<--(c) RETURN c"}) {
    const auto answer =
        graph_.run_query(fmt::format("UNWIND [0, 1] AS i MATCH (m:Merchant {{id: i}}) RETURN "
                                     "size(COLLECT {{ {} LIMIT 5 }} + [])",
                                     clauses));
    EXPECT_THAT(answer.rows, testing::ElementsAre("[5]", "[5]")) << clauses;
    EXPECT_LT(answer.count_reads(), 2500U) << clauses;
  }
}

TEST_P(SpellingTest, PagesStopEarlyAndDoNotOverlap) {
  PaymentGraph sliced_graph(
      {.partition_count = 4, .work_budget = 30, .settings = {.threshold_shift = 6}}, GetParam());
  for (const char* text : {"MATCH (:Merchant {id: 0})-[p]-(c) RETURN p.id, c.id",
                           "MATCH (c:Card) WHERE c.region <> 3 RETURN c.id",
                           "MATCH (:Merchant {id: 0})<--()-[:LINKED]->(c) RETURN DISTINCT c.id"}) {
    SCOPED_TRACE(text);
    const std::string second_page = fmt::format("{} SKIP 5 LIMIT 5", text);
    EXPECT_LT(graph_.run_query(second_page).count_reads() * 2,
              graph_.run_without(kChunkedSkip, second_page).count_reads());
    std::vector<std::string> expected = graph_.run_query(text).rows;
    std::vector<std::string> rows;
    for (std::size_t skip = 0; skip < expected.size(); skip += 1100) {
      // Other slices, replies and servers must give the same pages.
      PaymentGraph& graph = skip % 2200 == 0 ? graph_ : sliced_graph;
      std::ranges::copy(graph.run_query(fmt::format("{} SKIP {} LIMIT 1100", text, skip)).rows,
                        std::back_inserter(rows));
    }
    std::ranges::sort(rows);
    std::ranges::sort(expected);
    EXPECT_EQ(rows, expected);
  }
}

}  // namespace
}  // namespace epochgraph
