#include "cypher/binder/binder.h"

#include <gmock/gmock.h>

#include "cypher/value/test_values.h"

namespace epochgraph::test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr LabelId kAccount(0);
constexpr LabelId kCard(1);
constexpr LabelId kDevice(2);

Schema make_schema() {
  using enum ScalarType;
  return {
      .labels = {{"Account", kInt, {{"flagged_at", kTimestamp}, {"country", kString}}},
                 {"Card", kString, {}},
                 {"Device", kString, {}}},
      .edge_types = {{"USED", kNull, {{kCard, kDevice}, {kAccount, kDevice}}, {{"at", kTimestamp}}},
                     {"SENT", kInt, {{kAccount, kAccount}}, {{"amount", kInt}}}}};
}

BoundQuery bind_valid(std::string_view text) {
  return get_or_throw(bind_query(text, make_schema()));
}

// Each case is a query and a part of its error message.
void expect_errors(ErrorCode code,
                   std::initializer_list<std::pair<std::string, std::string>> cases) {
  for (const auto& [text, message] : cases) {
    const Result<BoundQuery> query = bind_query(text, make_schema());
    ASSERT_FALSE(query) << text.substr(0, 100);
    EXPECT_EQ(query.get_error().code, code) << text.substr(0, 100);
    EXPECT_THAT(query.get_error().message, HasSubstr(message)) << text.substr(0, 100);
  }
}

std::string repeat_text(std::string_view text, int count) {
  std::string repeated;
  for (int index = 0; index < count; ++index) repeated += text;
  return repeated;
}

TEST(BinderTest, ReportsLineAndColumnInCharacters) {
  const Error error = bind_query("MATCH (n)\nRETURN 'é', m", make_schema()).get_error();
  EXPECT_EQ(error.message, "the variable \"m\" is not defined (line 2, column 13)");
  ASSERT_EQ(error.fields.size(), 2U);
  EXPECT_EQ(error.fields[0].value, 2);
  EXPECT_EQ(error.fields[1].value, 13);
}

TEST(BinderTest, NamesColumnsByAliasOrText) {
  EXPECT_THAT(bind_valid("MATCH (b)--(a) RETURN *, cOuNt( * ), 1 AS `x y`;").column_names,
              ElementsAre("a", "b", "cOuNt( * )", "x y"));
}

TEST(BinderTest, InfersLabelsFromEndpoints) {
  const BoundQuery query =
      bind_valid("MATCH ()-[:SENT]-(a)-[r]->(d:Device)<--(x), (y:Card:Device) RETURN 1");
  const auto& paths = std::get<MatchClause>(query.query.branches[0].clauses[0]).paths;
  EXPECT_THAT(paths[0].nodes[1].labels, ElementsAre(kAccount));
  EXPECT_THAT(paths[0].edges[1].edge_types, ElementsAre(EdgeTypeId(0)));
  EXPECT_THAT(paths[0].nodes[3].labels, ElementsAre(kAccount, kCard));
  EXPECT_THAT(paths[1].nodes[0].labels, IsEmpty());
}

TEST(BinderTest, OptionalAndZeroLengthPatternsDoNotNarrowTheirStart) {
  const BoundQuery query =
      bind_valid("MATCH (a)-[:SENT*0..]->() OPTIONAL MATCH (a)-[:SENT]->() RETURN a");
  EXPECT_EQ(query.variables[0].type.labels.value().size(), 3U);
}

TEST(BinderTest, LowersProjectionToPrimitiveClauses) {
  const BoundQuery query = bind_valid(
      "MATCH (a:Account) RETURN a.country, count(*) + 1 AS n ORDER BY count(*), a.country LIMIT 5");
  const std::vector<Clause>& clauses = query.query.branches[0].clauses;
  ASSERT_EQ(clauses.size(), 6U);
  const auto& aggregation = std::get<AggregateClause>(clauses[2]);
  ASSERT_EQ(aggregation.aggregates.size(), 1U);
  const auto& order = std::get<OrderClause>(clauses[4]);
  EXPECT_EQ(order.keys[0].expression.variable, aggregation.aggregates[0].variable);
  EXPECT_EQ(order.keys[1].expression.variable, aggregation.keys.at(0));
}

TEST(BinderTest, SubqueryImportsWhatNestedSubqueriesRead) {
  const BoundQuery query =
      bind_valid("MATCH (a), (b), (c) RETURN COUNT { (a)--(x) WHERE EXISTS { (x)--(c) } }");
  const auto& project = std::get<ProjectClause>(query.query.branches[0].clauses[1]);
  EXPECT_THAT(project.assignments[0].expression.subquery->imported_variables,
              ElementsAre(VariableId(0), VariableId(2)));
}

TEST(BinderTest, AcceptsAmbiguousLookingSyntax) {
  for (const std::string_view text : {
           "MATCH (n) RETURN [x IN [n] WHERE x:Card|Device | x.id], [(n)--(m:Card|Device) | m]",
           "WITH 1 AS a, [1] AS b RETURN [a IN b, 2], (a)-(a), (a) < -(a), [a IN b | a]",
           "MATCH (n:!Card&%) WHERE NOT (n)<-->() AND (n:Account) RETURN n {.id, .*, k: 1}",
           "WITH 1 AS count, 2 AS end, 3 AS order RETURN count + end AS limit ORDER BY order",
           "MATCH (a), (b) RETURN shortestPath((a)-[*..3]-(b)), exists((a)--(b))",
           "MATCH (a:Account WHERE a.id > 1.5)-[r:SENT* {amount: a.id}]->() RETURN r",
           "MATCH (a:Account) WHERE NOT a.country RETURN toUpper(a.id)",
           "MATCH (a) WITH DISTINCT a.country AS c WHERE a.country = 'NL' RETURN c",
           "MATCH (a) RETURN a, a.id + count(*), [x IN collect(a) | x.id]",
       }) {
    const Result<BoundQuery> query = bind_query(text, make_schema());
    EXPECT_TRUE(query) << text << ": " << query.get_error().message;
  }
}

TEST(BinderTest, ChecksALiteralSubscriptLikeAProperty) {
  expect_errors(ErrorCode::kInvalidQuery,
                {
                    {"MATCH (c:Card) RETURN c['country']", "is not declared"},
                    {"MATCH ()-[u:USED]->() WHERE u['at'] > 5 RETURN u", "is always DATETIME"},
                });
  bind_valid("MATCH (a:Account) RETURN a['country'], a['x' + a.country], {k: 1}['x']");
}

TEST(BinderTest, SaysWhatIsUnsupported) {
  expect_errors(ErrorCode::kInvalidQuery,
                {
                    {"CREATE (n)", "CREATE is unsupported: queries are read-only"},
                    {"MATCH (n) DETACH DELETE n", "DETACH is unsupported"},
                    {"CALL db.labels()", "CALL of a procedure is unsupported"},
                    {"MATCH (p = (a)-->(b))+ RETURN a", "inside parentheses is unsupported"},
                    {"RETURN apoc.text.clean('a')", "unknown or unsupported"},
                    {"RETURN 1; RETURN 2", "more than one statement"},
                });
}

TEST(BinderTest, RejectsInvalidQuantifiedPatterns) {
  expect_errors(
      ErrorCode::kInvalidQuery,
      {
          {"MATCH ((a)-->(b))* RETURN a", "with zero repetitions the pattern has no node"},
          {"MATCH (a)-->{0}(b) RETURN a", "upper bound must be at least 1, but is 0"},
          {"MATCH (a)-->{3,1}(b) RETURN a", "upper bound must be at least 3, but is 1"},
          {"MATCH (a)-->{$n}(b) RETURN a", "a non-negative integer"},
          {"MATCH ((a))+ RETURN a", "at least one relationship"},
          {"MATCH (a)(b) RETURN a", "one must be a quantified path pattern"},
          {"MATCH ((a)-->+(b))+ RETURN a", "cannot contain a quantifier"},
          {"MATCH (a)-[*2]->+(b) RETURN a", "or a variable length"},
          {"MATCH (a)((a)-->(b))+ RETURN a", "already declared outside"},
          {"MATCH ((a)-->(b))+(b) RETURN a", "already declared as LIST"},
          {"MATCH (()-[r]->()-[r]->())+ RETURN r", "occurs twice"},
          {"MATCH ((a:Account)-->(b))+ RETURN a.country", "of LIST"},
          {"MATCH ((c:Card)-->() WHERE c.country = '')+ RETURN c", "is not declared"},
          {"MATCH p = shortestPath((a)-->+(b)) RETURN p", "cannot have a quantifier"},
          {"MATCH (a) WHERE (a)-->()-->+() RETURN a", "use EXISTS {}"},
      });
  std::string text = "MATCH (()";
  for (int index = 0; index <= 128; ++index) text += fmt::format("-->(n{})", index);
  text += ")+ RETURN 1";
  expect_errors(ErrorCode::kLimitExceeded, {{text, "128 variables in quantified patterns"}});
}

TEST(BinderTest, EnforcesScopeAndAggregationRules) {
  expect_errors(ErrorCode::kInvalidQuery,
                {
                    {"", "but found the end of the query"},
                    {"MATCH (n)", "or RETURN"},
                    {"RETURN '\xff'", "not valid UTF-8"},
                    {"MATCH (a), (b) WITH a RETURN b", "not defined"},
                    {"MATCH (a) RETURN DISTINCT a.country ORDER BY a.id", "not defined"},
                    {"MATCH (a) WITH a.id RETURN 1", "needs an alias"},
                    {"MATCH (a) RETURN a.id + count(*)", "not a grouping key"},
                    {"MATCH (a) RETURN a.id + 1, a.id + 1 + count(*)", "not a grouping key"},
                    {"MATCH (a) WHERE count(a) > 1 RETURN a", "not allowed here"},
                    {"MATCH (a) RETURN a ORDER BY max(a.id)", "not allowed here"},
                    {"RETURN count(count(*))", "not allowed here"},
                    {"RETURN [x IN [1] | count(*)]", "not allowed here"},
                    {"RETURN 1 AS a, 2 AS a", "occurs twice"},
                    {"MATCH () RETURN *", "no variables in scope"},
                    {"MATCH (a)-[r]->()-[r]->(a) RETURN r", "occurs twice"},
                    {"MATCH ()-[r]-() MATCH (r) RETURN r", "already declared as RELATIONSHIP"},
                    {"MATCH p = (p)--() RETURN p", "already declared"},
                    {"MATCH (a) WHERE (a)--(b) RETURN a", "not defined"},
                    {"MATCH (a) RETURN size((a)--())", "only allowed as a condition"},
                    {"MATCH (a) RETURN a LIMIT a.id", "cannot read variables"},
                    {"RETURN 1 SKIP -1", "non-negative"},
                    {"RETURN 1 AS a UNION RETURN 1 AS b", "same column names"},
                    {"RETURN 1 UNION RETURN 1 UNION ALL RETURN 1", "cannot be mixed"},
                });
}

TEST(BinderTest, TypingErrorNeverReadsAsAnEmptyResult) {
  expect_errors(
      ErrorCode::kInvalidQuery,
      {
          {"MATCH (n:Acount) RETURN n", "label \"Acount\" is not declared"},
          {"MATCH (n) WHERE n:Acount RETURN n", "label \"Acount\" is not declared"},
          {"MATCH ()-[:USED|USE]->() RETURN 1", "type \"USE\" is not declared"},
          {"MATCH (n:Card) RETURN n.country", "not declared for the label \"Card\""},
          {"MATCH (n {flaged_at: null}) RETURN n", "\"flaged_at\" is not declared"},
          {"MATCH ()-[r:USED]->() RETURN r.id", "not declared for the type \"USED\""},
          {"MATCH p = ()--() RETURN [n IN nodes(p) | n.nation]", "not declared"},
          {"MATCH (n:Card {id: 9}) RETURN n", "always STRING"},
          {"MATCH (n:Account {id: 1.5}) RETURN n", "always INTEGER"},
          {"MATCH (n:Account) WHERE n.id IN [1, '2'] RETURN n", "always INTEGER"},
          {"MATCH (n:Account) WHERE n.id STARTS WITH '1' RETURN n", "always INTEGER"},
          {"MATCH ()-[:SENT]->(n) WHERE '1' = n.id RETURN n", "always INTEGER"},
          {"MATCH (a:Account), (c:Card) WHERE a.id = c.id RETURN a", "always INTEGER"},
          {"MATCH (n) WHERE n.flagged_at > '2027-01-06' RETURN n", "convert it with datetime"},
          {"MATCH ()-[r]->() WITH r.at AS t WHERE t > timestamp() - 5 RETURN t", "always DATETIME"},
      });
}

constexpr std::string_view kTransfers = "MATCH p = (a:Account)-[r:SENT]->(b) ";

TEST(BinderTest, RefusesDerivedValueComparedWithAnotherType) {
  for (const std::string_view rest : {
           "WHERE r.amount > '1000'",
           "WHERE a.country <> 1",
           "MATCH (:Account {country: true})",
           "MATCH (b)-[:SENT* {amount: '5'}]->()",
           "WHERE r.amount IN [1, '2']",
           "WHERE r.amount IN [b.id, a.country]",
           "WHERE '5' IN [a.id, b.id]",
           "WHERE r.amount CONTAINS $text",
           "WHERE a.country =~ 1",
           "WHERE 1 < r.amount * 2 < '9'",
           "WHERE -r.amount / 100.0 = '1'",
           "WHERE toLower(a.country) = 1",
           "WHERE coalesce(r.amount, 0) > '1'",
           "WHERE nullIf(r.amount, '0') IS NULL",
           "WHERE a.flagged_at + duration('PT1H') > 5",
           "WHERE a.flagged_at > date('2027-01-01')",
           "WHERE date(a.flagged_at) = '2027-01-01'",
           "WHERE a.flagged_at.hour = '17'",
           "WHERE duration.between(a.flagged_at, b.flagged_at) < 300",
           "WHERE CASE WHEN r.amount > 5 THEN 'high' ELSE 'low' END = 1",
           "WHERE CASE r.amount WHEN '5' THEN true END",
           "WHERE CASE '5' WHEN r.amount THEN true END",
           "WHERE labels(a) = 'Account'",
           "WHERE type(r) = 1",
           "WHERE a = 17",
           "WHERE length(p) = '1'",
           "WHERE (r.amount > 1) = 'true'",
           "WHERE COUNT { (a)-->() } > '1'",
           "WHERE '1' IN COLLECT { MATCH (a)-[s:SENT]->() RETURN s.amount }",
           "WHERE any(s IN relationships(p) WHERE s.amount = '1')",
           "WHERE reduce(total = 0, s IN relationships(p) | total + s.amount) > '1'",
           "WHERE properties(r).amount = '1'",
           "WHERE r[$key] = '1'",
           "WHERE [a.id, a.country] = ['NL', 1]",
           "WHERE [a.id, b.id] IN [[1, 2], [3, '4']]",
           "WITH max(a.flagged_at) AS last WHERE last < '2027-01-01'",
           "WITH count(*) AS n WHERE n > '1'",
           "WITH avg(r.amount) AS mean WITH mean AS m WHERE m > '1'",
           "WITH sum(duration.between(a.flagged_at, b.flagged_at)) AS total WHERE total > 300",
           "WITH collect(r.amount) AS amounts UNWIND amounts[1..] AS x WITH x WHERE x = '1'",
           "WITH collect({amount: r.amount, country: a.country}) AS rows WHERE head(rows).amount = "
           "'1'",
           "WITH collect([a.country, r.amount]) AS rows WHERE rows[0][1] = '1'",
           "WITH a {.*, amount: r.amount} AS row WHERE row['flagged_at'] > '2027'",
       }) {
    expect_errors(ErrorCode::kInvalidQuery,
                  {{fmt::format("{}{} RETURN 1", kTransfers, rest), "is always"}});
  }
}

TEST(BinderTest, RefusesComparisonsOfStoredValuesWithSeveralTypes) {
  for (const std::string_view rest : {
           "WHERE coalesce(r.amount, 'none') = 'none'",
           "WHERE 'NL' IN [a.id, a.country] AND reverse([a.id, a.country])[0] = 'NL'",
           "WHERE reduce(text = 0, s IN nodes(p) | text + s.country) = '0NL'",
           "MATCH (n) WHERE n.id = 1 OR n.id STARTS WITH 'c' OR n.id = a.id",
       }) {
    expect_errors(ErrorCode::kInvalidQuery,
                  {{fmt::format("{}{} RETURN 1", kTransfers, rest), "cannot be compared"}});
  }
}

TEST(BinderTest, AcceptsComparisonsThatCanMatch) {
  for (const std::string_view rest : {
           "WHERE r.amount = 1.5 OR r.amount / 2.0 = 1 OR a.id + 1 = 1.5",
           "WHERE a.country = null OR r.amount IN [] OR r.amount IN [null, 1]",
           "WHERE 1 = '1' OR [1] < 'a'",
           "WHERE any(key IN keys(a) WHERE a[key] = 'NL')",
           "WITH {amount: r.amount, tag: 1} AS row WHERE row.tag = 'a' OR row.absent = 1",
       }) {
    const Result<BoundQuery> query =
        bind_query(fmt::format("{}{} RETURN 1", kTransfers, rest), make_schema());
    EXPECT_TRUE(query) << rest << ": " << query.get_error().message;
  }
}

TEST(BinderTest, ChecksParameters) {
  const BoundQuery query =
      bind_valid("MATCH (a:Account) WHERE a.id IN $ids AND a.flagged_at > $since RETURN $ids");
  const auto resolve_values = [&](const Value& ids, const Value& since) {
    const auto values =
        resolve_parameters(query, Value::make_map({{"ids", ids}, {"since", since}}));
    return values ? format_json(Value::make_list(*values)) : values.get_error().message;
  };
  EXPECT_EQ(resolve_values(make_list(1, 2.0, nullptr), Value()), "[[1,2.0,null],null]");
  EXPECT_THAT(resolve_values(make_list(1, "2"), Value()), HasSubstr("parameter \"ids\""));
  EXPECT_THAT(resolve_values(make_list(0x1p60), Value()), HasSubstr("parameter \"ids\""));
  EXPECT_THAT(resolve_values(make_list(), make_value(5)), HasSubstr("parameter \"since\""));
  EXPECT_EQ(resolve_parameters(query, {}).get_error().message, "missing parameter \"ids\"");
}

TEST(BinderTest, ValueOfUnknownTypeIsCheckedAtRunTime) {
  const BoundQuery query = bind_valid("UNWIND $ids AS id MATCH (c:Card {id: id}) RETURN c");
  const auto& match = std::get<MatchClause>(query.query.branches[0].clauses[1]);
  const Expression& check = match.predicates.at(0).operands[1];
  const auto check_value = [&](const Value& value) {
    std::vector<Value> arguments;
    for (const Expression& operand : check.operands) arguments.push_back(operand.literal);
    arguments.at(0) = value;
    return describe_outcome([&] { return call_function(*check.function, arguments, {}); });
  };
  EXPECT_EQ(check_value(make_value("c-9")), R"("c-9")");
  EXPECT_EQ(check_value(make_value(9)), "EVALUATION_ERROR");
}

TEST(BinderTest, RefusesInputPastEachLimit) {
  expect_errors(ErrorCode::kLimitExceeded,
                {
                    {"RETURN 1" + repeat_text(" ", 300'000), "bytes"},
                    {"RETURN " + repeat_text("a", 2000), "bytes"},
                    {"RETURN " + repeat_text("(", 100'000), "levels"},
                    {"RETURN " + repeat_text("[", 100'000), "levels"},
                    {"RETURN " + repeat_text("{a:", 50'000), "levels"},
                    {"RETURN " + repeat_text("NOT ", 50'000), "levels"},
                    {"RETURN " + repeat_text("-", 100'000), "levels"},
                    {"RETURN 1" + repeat_text("+1", 100'000), "levels"},
                    {"RETURN $a" + repeat_text(".a", 100'000), "levels"},
                    {"RETURN " + repeat_text("COUNT{RETURN ", 10'000), "levels"},
                    {"RETURN " + repeat_text("COUNT{RETURN ", 50) + "1" +
                         repeat_text("}" + repeat_text("+1", 100), 50),
                     "levels"},
                    {"MATCH (:" + repeat_text("!", 100'000), "levels"},
                    {"MATCH ()" + repeat_text("--()", 10'000), "node patterns"},
                    {repeat_text("WITH * ", 10'000), "clauses"},
                    {"RETURN [" + repeat_text("[x IN []],", 10'000) + "1]", "variables"},
                });
}

TEST(BinderTest, RefusesWideScopeCopiedByManyClauses) {
  std::string text = "WITH 1 AS a";
  for (int index = 0; index < 1000; ++index) text += fmt::format(", 1 AS a{}", index);
  expect_errors(ErrorCode::kLimitExceeded,
                {{text + repeat_text(" WITH *", 900) + " RETURN 1", "names in scope"}});
}

TEST(BinderTest, AcceptsLargeInputBelowTheLimits) {
  for (const std::string& text : {
           "RETURN " + repeat_text("COUNT{RETURN ", 190) + "1" + repeat_text("}", 190),
           "RETURN " + repeat_text("(1<", 90) + "2" + repeat_text("<3)", 90),
           "WITH 1 AS m " + repeat_text("WITH [{a: m, b: m}, {c: m}] AS m ", 200) + "RETURN m",
           "RETURN true" + repeat_text(" OR true", 30'000),
           "RETURN 1 IN [" + repeat_text("1,", 100'000) + "1]",
       }) {
    EXPECT_TRUE(bind_query(text, make_schema())) << text.substr(0, 100);
  }
}

}  // namespace
}  // namespace epochgraph::test
