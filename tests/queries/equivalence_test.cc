// Each optimization has a spelling of the same question that defeats it. Both must agree on random
// multigraphs with hubs, parallel edges and self-loops.
#include <gmock/gmock.h>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

struct Equivalence {
  const char* optimized;
  const char* plain;
};

// {0} and {1} are account ids. `x + 0` hides a comparison from the planner.
constexpr Equivalence kEquivalences[] = {
    // Reachability against path enumeration.
    {"MATCH (a {{id: {0}}})-[*1..3]->(b) RETURN DISTINCT b.id",
     "MATCH (a {{id: {0}}})-[*1..3]->(b) WITH b, count(*) AS paths RETURN b.id"},
    {"MATCH (a {{id: {0}}})-[r*1..3]-(b) WHERE all(s IN r WHERE s.amount < 3) RETURN DISTINCT b.id",
     "MATCH (a {{id: {0}}})-[r*1..3]-(b) WHERE all(s IN r WHERE s.amount < 3) "
     "WITH b, count(*) AS paths RETURN b.id"},
    {"MATCH (a) WHERE EXISTS {{ (a)-[*1..3 {{amount: 1}}]-(a) }} RETURN a.id",
     "MATCH (a) WHERE COUNT {{ (a)-[*1..3 {{amount: 1}}]-(a) }} > 0 RETURN a.id"},
    {"MATCH (a {{id: {0}}}), (b) WHERE b.id < 30 OR b = a MATCH (a)-[*1..3 {{amount: 1}}]-(b) "
     "RETURN DISTINCT b.id",
     "MATCH (a {{id: {0}}})-[*1..3 {{amount: 1}}]-(b) WHERE b.id < 30 OR b = a WITH b, count(*) AS "
     "paths RETURN b.id"},
    {"RETURN EXISTS {{ ({{id: {0}}})-[*..3]->({{id: {1}}}) }}",
     "RETURN COUNT {{ ({{id: {0}}})-[*..3]->({{id: {1}}}) }} > 0"},
    // Choice by degree against a walk from one end.
    {"MATCH (a {{id: {0}}})-[x]->(m)<-[y]-(b {{id: {1}}}) RETURN x.id, y.id, m.region, a.weight",
     "MATCH (a {{id: {0}}})-[x]->(m)<-[y]-(b) WHERE b.id + 0 = {1} "
     "RETURN x.id, y.id, m.region, a.weight"},
    {"MATCH (a {{id: {0}}})<-[x]-(m)-[y]-(n)-[z]->(b {{id: {1}}}) WHERE x.amount < y.amount "
     "RETURN count(*), sum(z.amount * m.region + n.tier)",
     "MATCH (a {{id: {0}}})<-[x]-(m)-[y]-(n)-[z]->(b) WHERE x.amount + 0 < y.amount + 0 "
     "AND b.id + 0 = {1} RETURN count(*), sum(z.amount * m.region + n.tier)"},
    {"MATCH (a {{id: {0}}})<-[x]-(m {{tier: 2}}) RETURN x.id, m.region",
     "MATCH (a {{id: {0}}})<-[x]-(m) WHERE m.tier + 0 = 2 RETURN x.id, m.region"},
    // Pruning of the last hop of a cycle.
    {"MATCH (a {{id: {0}}})-[r*..4]->(a) RETURN size(r), count(*)",
     "MATCH (a {{id: {0}}})-[r*..4]->(b) WHERE b.id + 0 = {0} RETURN size(r), count(*)"},
    {"MATCH (a {{id: {1}}})-[w]->()-[x]->()<-[y]-()-[z]-(b {{id: {0}}}) WHERE w.amount < x.amount "
     "RETURN count(*), sum(y.amount * z.amount)",
     "MATCH (a {{id: {1}}})-[w]->()-[x]->()<-[y]-()-[z]-(b) WHERE w.amount < x.amount AND b.id + 0 "
     "= {0} RETURN count(*), sum(y.amount * z.amount)"},
    // Uniqueness against explicit comparisons.
    {"MATCH (a {{id: {0}}})-[x]-(m)-[y]-(n) RETURN count(*)",
     "MATCH (a {{id: {0}}})-[x]-(m) MATCH (m)-[y]-(n) WHERE x <> y RETURN count(*)"},
    {"MATCH p = (a {{id: {0}}})-[*2]->(n) WHERE none(m IN nodes(p) WHERE m.region = 1) "
     "RETURN n.id, count(*)",
     "MATCH (a {{id: {0}}})-->(m)-->(n) WHERE NOT 1 IN [a.region, m.region, n.region] "
     "RETURN n.id, count(*)"},
    // Bidirectional search against the least length of all paths.
    {"MATCH p = allShortestPaths((a {{id: {0}}})-[r*0..3]->(b {{id: {1}}})) RETURN [s IN r | s.id]",
     "MATCH (a {{id: {0}}})-[r*0..3]->(b {{id: {1}}}) WITH size(r) AS length, collect(r) AS paths "
     "ORDER BY length LIMIT 1 UNWIND paths AS r RETURN [s IN r | s.id]"},
    // Rewritten clauses against clauses that a SKIP separates.
    {"MATCH (a)-[x]->(b) WHERE a.region = 1 MATCH (b)-[y]-(c {{id: {1}}}) RETURN x.id, y.id",
     "MATCH (a)-[x]->(b) WHERE a.region = 1 WITH * SKIP 0 MATCH (b)-[y]-(c {{id: {1}}}) RETURN "
     "x.id, y.id"},
    {"MATCH (a)-[x]->(b) OPTIONAL MATCH (b)-[y {{amount: 3}}]->(c) WITH a, x, count(y) AS n, "
     "max(c.tier) AS tier "
     "WHERE (a.id = {0} OR {1} = a.id) AND x.amount > 2 RETURN x.id, n, tier",
     "MATCH (a)-[x]->(b) OPTIONAL MATCH (b)-[y {{amount: 3}}]->(c) WITH a, x, count(y) AS n, "
     "max(c.tier) AS tier SKIP 0 "
     "WHERE (a.id + 0 = {0} OR {1} = a.id) AND x.amount > 2 RETURN x.id, n, tier"},
    {"MATCH (a {{id: {0}}}) OPTIONAL MATCH (a)-[x]-(b) WITH x, b WHERE b.region = 1 RETURN x.id",
     "MATCH (a {{id: {0}}})-[x]-(b) WHERE b.region = 1 RETURN x.id"},
    {"MATCH (a {{id: {0}}})-[x]-(b) RETURN x.id, b.weight, size([(b)-->(c) | c]) ORDER BY "
     "x.amount, x.id LIMIT 4",
     "MATCH (a {{id: {0}}})-[x]-(b) WITH x, b.weight AS weight, [(b)-->(c) | c] AS list "
     "RETURN x.id, weight, size(list) ORDER BY x.amount, x.id LIMIT 4"},
    // Starts from given nodes against scans.
    {"MATCH ({{id: {0}}})--(a) WITH collect(a) AS list MATCH (b)-[x]->() WHERE b IN list RETURN "
     "x.id",
     "MATCH ({{id: {0}}})--(a) WITH collect(a.id) AS list MATCH (b)-[x]->() WHERE b.id + 0 IN list "
     "RETURN x.id"},
    {"OPTIONAL MATCH ({{id: {0}}})-[{{amount: 1}}]-(a) WITH a MATCH (b)-[x]->() WHERE a = b RETURN "
     "x.id",
     "MATCH ({{id: {0}}})-[{{amount: 1}}]-(a) MATCH (a)-[x]->() RETURN x.id"},
    {"MATCH (a {{id: {0}}}), (b) WHERE (a)-[{{amount: 2}}]-()-->(b) AND b.region = 1 RETURN b.id, "
     "b.weight",
     "MATCH (a {{id: {0}}})-[{{amount: 2}}]-()-->(b {{region: 1}}) RETURN DISTINCT b.id, b.weight"},
    {"MATCH (a)-[x]->(b) WHERE EXISTS {{ MATCH (b)-[y]-({{id: {1}}}) WHERE y.amount > b.region }} "
     "RETURN x.id",
     "MATCH (a)-[x]->(b) WHERE COUNT {{ MATCH (b)-[y]-({{id: {1}}}) WHERE y.amount > b.region }} > "
     "0 RETURN x.id"},
    {"MATCH (a {{id: {0}}})-[r*..4]->(b {{id: {1}}}) RETURN size(r), count(*)",
     "MATCH (a {{id: {0}}})-[r*..4]->(b) WHERE b.id + 0 = {1} RETURN size(r), count(*)"},
    // Pruning by neighbouring edges against a test of whole paths.
    {"MATCH ({{id: {1}}})-[r*2..3]->(b) WHERE all(i IN range(0, size(r) - 2) WHERE r[i].amount < "
     "r[i + 1].amount + b.region) "
     "AND none(i IN range(2, size(r) - 1) WHERE r[i - 2].amount = r[i].amount) RETURN [s IN r | "
     "s.id]",
     "MATCH ({{id: {1}}})-[r*2..3]->(b) WITH r, b SKIP 0 WHERE all(i IN range(0, size(r) - 2) "
     "WHERE r[i].amount < r[i + 1].amount + b.region) "
     "AND none(i IN range(2, size(r) - 1) WHERE r[i - 2].amount = r[i].amount) RETURN [s IN r | "
     "s.id]"},
    {"MATCH p = (a)-[*..3]->(b {{id: {1}}}) WHERE all(i IN range(1, length(p) - 1) WHERE "
     "relationships(p)[i - 1].amount < relationships(p)[i].amount + b.region) RETURN a.id, "
     "length(p)",
     "MATCH p = (a)-[*..3]->(b {{id: {1}}}) WITH a, b, p SKIP 0 WHERE all(i IN range(1, length(p) "
     "- 1) WHERE "
     "relationships(p)[i - 1].amount < relationships(p)[i].amount + b.region) RETURN a.id, "
     "length(p)"},
    {"MATCH ({{id: {1}}})-[r*..3]->() WHERE all(i IN range(0, size(r) - 1) WHERE r[i - 1].amount "
     "<= r[i].amount + 3) RETURN count(*)",
     "MATCH ({{id: {1}}})-[r*..3]->() WITH r SKIP 0 WHERE all(i IN range(0, size(r) - 1) WHERE r[i "
     "- 1].amount <= r[i].amount + 3) RETURN count(*)"},
    // Subqueries against joins.
    {"MATCH (a) OPTIONAL MATCH (a)-[s {{amount: 2}}]->(b {{region: 1}}) RETURN a.id, count(s)",
     "MATCH (a) RETURN a.id, size([(a)-[s]->(b) WHERE s.amount + 0 = 2 AND b.region = 1 | s])"},
    {"MATCH (a {{tier: 1}}), (b) WHERE b.region = a.region + 1 AND b.id < 9 RETURN a.id, b.weight",
     "MATCH (a {{tier: 1}}), (b) WHERE b.region - a.region = 1 AND b.id < 9 RETURN a.id, b.weight"},
};

class EquivalenceTest : public testing::TestWithParam<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, EquivalenceTest, testing::Range(1U, 7U));

TEST_P(EquivalenceTest, OptimizedAndPlainSpellingsAgree) {
  constexpr int kAccountCount = 150;
  const std::uint32_t seed = GetParam();
  std::mt19937 random(seed);
  const auto draw_below = [&](int bound) { return static_cast<int>(random() % bound); };
  TransferGraph graph({.partition_count = seed,
                       .server_count = (seed + 1) / 2,
                       .work_budget = 1 + draw_below(300),
                       .reply_order_seed = seed,
                       .forwards_hops = seed >= 4,
                       .settings = {.max_event_loop_steps = seed % 3 == 0 ? 0 : 50'000,
                                    .threshold_shift = seed == 4 ? 6 : 0}});
  for (int id = 0; id < kAccountCount; ++id) graph.add_account(id, id % 40, draw_below(3), id);
  for (int index = 0; index < 600; ++index) {
    const int from = draw_below(kAccountCount);
    graph.add_transfer(from, index % 2 == 0 ? 0 : (from + draw_below(5)) % kAccountCount,
                       draw_below(12));
  }
  graph.apply_changes();
  if (seed % 3 == 0) graph.split_account(0);

  for (const auto& [optimized, plain] : kEquivalences) {
    std::size_t row_count = 0;
    for (int attempt = 0; attempt < 12; ++attempt) {
      const int first = attempt < 2 ? 0 : draw_below(kAccountCount);
      const int second = attempt % 4 == 1 ? 0 : first + draw_below(4);
      const std::string text = fmt::format(fmt::runtime(optimized), first, second);
      const std::vector<std::string> rows = graph.query_rows(text);
      EXPECT_THAT(rows, testing::UnorderedElementsAreArray(
                            graph.query_rows(fmt::format(fmt::runtime(plain), first, second))))
          << text;
      row_count += rows.size();
    }
    EXPECT_GT(row_count, 0U) << optimized;
  }
}

}  // namespace
}  // namespace epochgraph
