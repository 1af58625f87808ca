// Property: in any query, an id of the wrong type is an error, and never changes the answer.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <random>

#include "tests/queries/in_process_cluster.h"

namespace epochgraph {
namespace {

constexpr std::string_view kSchema = R"({
  "nodes": {"Account": {"id": "int", "props": {"score": "int"}}, "Card": {"id": "string"}},
  "edges": {"OWNS": {"endpoints": [["Account", "Card"]]}}})";
constexpr std::string_view kEvent =
    R"({"seq": 1, "op": "upsert_edge", "type": "OWNS", "from": {"label": "Account", "id": 17}, )"
    R"("to": {"label": "Card", "id": "c"}})";

// Each binds `n` to the account alone.
struct Introduction {
  std::string_view text;
  bool has_single_type;
};
constexpr auto kIntroductions = std::to_array<Introduction>({
    {"MATCH (n:Account)", true},
    {"MATCH (n) WHERE n:Account", true},
    {"MATCH (n WHERE n:!Card)", true},
    {"MATCH (n) WHERE true AND 'Account' IN labels(n)", true},
    {"MATCH (n)-[:OWNS]->()", true},
    {"MATCH (c)--(n) WHERE c:Card", true},
    {"OPTIONAL MATCH (n) WHERE n:Account", true},
    {"MATCH ((a)--(b) WHERE a:Account){1} UNWIND a AS n", true},
    {"CALL () { MATCH (n) WHERE n:Account RETURN n }", true},
    {"MATCH (n) MATCH (n:Account)", false},
    {"MATCH (n) WITH n WHERE n:Account", false},
    {"MATCH (n) WHERE NOT n:Card", false},
    {"MATCH (n) WHERE n:Account OR false", false},
    {"MATCH (n) WHERE (n)-->()", false},
    {"MATCH p = ()-->() WITH head(nodes(p)) AS n", false},
});

// Clauses, and an expression for the account's id after them.
constexpr auto kDerivations = std::to_array<std::pair<const char*, const char*>>({
    {"", "n.id"},
    {"", "n['id']"},
    {"", "coalesce(n.id, null)"},
    {"", "properties(n).id"},
    {"", "[n.id][0]"},
    {"", "head(COLLECT { RETURN n.id })"},
    {"", "CASE WHEN n.score IS NULL THEN n.id END"},
    {"WITH n.id AS id", "id"},
    {"WITH n {.id}", "n.id"},
    {"WITH max(n.id) AS id", "id"},
    {"WITH collect(n.id) AS ids UNWIND ids AS id", "id"},
    {"WITH collect(n) AS nodes", "[m IN nodes | m.id][0]"},
    {"CALL (n) { RETURN n.id AS id }", "id"},
});

// Each is true if $id is the value of ID.
constexpr auto kComparisons = std::to_array<const char*>({
    "ID = $id",
    "$id = ID",
    "NOT ID <> $id",
    "ID >= $id",
    "$id <= ID <= $id",
    "ID IN $ids",
    "ID IN [$id]",
    "$id IN [ID]",
    "NOT NOT ID IN $ids[0..1]",
    "[ID, 1] = [$id, 1]",
    "{key: ID} = {key: $id}",
    "any(x IN $ids WHERE ID = x)",
    "size([x IN $ids WHERE x = ID]) = 1",
    "CASE ID WHEN $id THEN true ELSE false END",
    "CASE $id WHEN ID THEN true ELSE false END",
    "CASE ID WHEN IS NULL, = $id THEN true ELSE false END",
    "nullIf(ID, $id) IS NULL",
    "ID = $id XOR false",
    "EXISTS { UNWIND $ids AS x WITH x WHERE x = ID }",
});

TEST(MistypedId, IsAnErrorInEveryQuery) {
  const auto cluster = *InProcessCluster::create(kSchema, {.partition_count = 2});
  ASSERT_TRUE(cluster->apply_events(kEvent));
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const auto draw_element = [&](const auto& list) { return list[random() % list.size()]; };
    const Introduction introduction = draw_element(kIntroductions);
    const auto [clauses, id] = draw_element(kDerivations);
    const std::string comparison = absl::StrReplaceAll(draw_element(kComparisons), {{"ID", id}});
    const std::string text =
        random() % 2 == 0 ? fmt::format("{} {} RETURN {}", introduction.text, clauses, comparison)
                          : fmt::format("{} {} WITH * WHERE {} RETURN true", introduction.text,
                                        clauses, comparison);
    SCOPED_TRACE(text);

    const Result<QueryOutcome> mistyped =
        cluster->run_query(text, R"({"id": "17", "ids": ["17"]})");
    ASSERT_FALSE(mistyped.is_ok());
    ASSERT_THAT(mistyped.get_error().message, testing::HasSubstr("type error"));

    const Result<QueryOutcome> correct = cluster->run_query(text, R"({"id": 17, "ids": [17]})");
    if (introduction.has_single_type) {
      ASSERT_TRUE(correct.is_ok()) << correct.get_error().message;
      ASSERT_EQ(correct->rows.size(), 1);
      ASSERT_EQ(cluster->format_row(correct->rows[0]), "[true]");
    } else {
      ASSERT_FALSE(correct.is_ok());
      ASSERT_EQ(correct.get_error().code, ErrorCode::kInvalidQuery);
    }
  }
}

// Static types keep at most 64 nested types.
TEST(MistypedId, IsAnErrorInALargeValue) {
  const auto cluster = *InProcessCluster::create(kSchema, {.partition_count = 2});
  ASSERT_TRUE(cluster->apply_events(kEvent));
  for (const int size : {2, 63, 70}) {
    std::string entries, elements, opening, closing;
    for (int index = 0; index < size; ++index) {
      entries += fmt::format("k{}: 1, ", index);
      elements += "$one, ";
      opening += index % 2 == 0 ? "{k: " : "[";
      closing.insert(0, index % 2 == 0 ? "}" : "]");
    }
    const std::string map = "{" + entries + "id: ID}";
    for (const std::string& value :
         {map, "[" + elements + "ID]", opening + "ID" + closing, "[" + map + "]",
          "{k: " + map + "}", "head([" + map + "])", "[x IN [1] | " + map + "]",
          "coalesce(" + map + ", {id: ID})", "COLLECT { RETURN " + map + " }", map + ".id",
          map + "[$key]", "[" + elements + "ID][-1]",
          "head([m IN [" + map + "] | m {.*, other: 1}])"}) {
      for (const std::string_view comparison :
           {"a = b", "NOT b <> a", "a IN [b]", "b IN [a]", "coalesce([a] < [b, b], true)",
            "CASE a WHEN b THEN true END", "CASE b WHEN a THEN true END", "nullIf(a, b) IS NULL"}) {
        const std::string text =
            fmt::format("MATCH (n:Account) WITH {} AS a, {} AS b RETURN {}",
                        absl::StrReplaceAll(value, {{"ID", "n.id"}}),
                        absl::StrReplaceAll(value, {{"ID", "$id"}}), comparison);
        SCOPED_TRACE(text);
        const Result<QueryOutcome> mistyped =
            cluster->run_query(text, R"({"id": "17", "one": 1, "key": "id"})");
        EXPECT_THAT(mistyped ? "" : mistyped.get_error().message, testing::HasSubstr("type error"));
        const Result<QueryOutcome> correct =
            cluster->run_query(text, R"({"id": 17, "one": 1, "key": "id"})");
        ASSERT_TRUE(correct.is_ok()) << correct.get_error().message;
        EXPECT_EQ(cluster->format_row(correct->rows.at(0)), "[true]");
      }
    }
  }
}

}  // namespace
}  // namespace epochgraph
