#include "api/kafka/message_mapper.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <ctime>
#include <fstream>

#include "api/kafka/mapping_preview.h"
#include "model/json_fields.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string read_example(std::string_view name) {
  std::ifstream file(fmt::format("examples/kafka/{}", name));
  return {std::istreambuf_iterator<char>(file), {}};
}

class MessageMapperTest : public testing::Test {
 protected:
  static CatalogPtr make_catalog() {
    auto catalog = std::make_shared<Catalog>();
    catalog->schema = *parse_schema_json(read_example("schema.json"));
    return catalog;
  }

  // Returns the events without their array, or the error.
  std::string map_message(std::string_view entries, const SourceMessage& message = {}) {
    const auto mapper = MessageMapper::compile_mapping(fmt::format("[{}]", entries), catalog_);
    if (!mapper) return "refused: " + mapper.get_error().message;
    std::string events;
    JsonWriter writer(events);
    const Result<EventBatch> batch = (*mapper)->map_message(message, catalog_->schema, &writer);
    if (!batch) return "invalid: " + batch.get_error().message;
    EXPECT_EQ(batch->records, parse_event_message("[" + events + "]", catalog_->schema)->records);
    return events;
  }

  // Returns the JSON of a string property, or the error.
  std::string evaluate_text(std::string_view expression, const SourceMessage& message = {}) {
    constexpr std::string_view kPrefix = R"({"op":"upsert_node","label":"Account","id":1,)"
                                         R"("props":{"email":)";
    const std::string output =
        map_message(fmt::format(R"({}"{}"}}}})", kPrefix, expression), message);
    if (output.ends_with(R"("props":{}})")) return "omitted";
    if (!output.starts_with(kPrefix)) return output;
    return output.substr(kPrefix.size(), output.size() - kPrefix.size() - 2);
  }

  Result<std::string> preview_messages(std::string_view messages, Duration timeout = 1h) {
    return preview_mapping(
        fmt::format(R"({{"messages": [{}]}})", messages),
        R"j([{"op":"delete_node","label":"Card","id":"key + toString(value) + timestamp.year"}])j",
        catalog_, std::chrono::steady_clock::now() + timeout);
  }

  CatalogPtr catalog_ = make_catalog();
};

TEST_F(MessageMapperTest, ReadsKeysAsJsonOrText) {
  EXPECT_EQ(evaluate_text("key.a.b", {R"({"a": {"b": "x"}})"}), R"("x")");
  EXPECT_EQ(evaluate_text("key[1]", {R"([1, "x"])"}), R"("x")");
  EXPECT_EQ(evaluate_text("key", {R"("x")"}), R"("x")");
  for (const char* key : {"c-9", "007", "17", "1e5", "true", "null", "", "{a}"})
    EXPECT_EQ(evaluate_text("key", {key}), quote_text(key));
  EXPECT_EQ(evaluate_text("key"), "omitted");
  EXPECT_EQ(evaluate_text("key", {"\xff"}), "invalid: the key is not UTF-8");
  EXPECT_EQ(evaluate_text("value", {"\xff", R"("x")"}), R"("x")");
}

TEST_F(MessageMapperTest, EvaluatesExpressionsOverSelectedFields) {
  const SourceMessage message{
      "k", R"({"z": 1, "a": {"c": "x", "b": "y\"}"}, "list": [{"n": 2}, {"n": 3}], "z": 4})", 1500};
  for (const auto& [expression, expected] : std::vector<std::pair<const char*, const char*>>{
           {"value.a.c + value.a.b", "xy\"}"},
           {"value.a.c + size(keys(value.a))", "x2"},
           {"toString(value.a IS NULL) + (value.missing IS NULL)", "falsetrue"},
           {"coalesce(value.missing.b, toUpper('a') + 'b')", "Ab"},
           {"value['a'].c + value.z", "x4"},
           {"toString(reduce(sum = 0, value IN value.list | sum + value.n))", "5"},
           {"CASE WHEN value.z IN range(3, 5) THEN 'in' + key END // Comment", "ink"},
           {"value{.z}.z + ')'", "4)"},
           {"timestamp + duration('P1D')", "1970-01-02T00:00:01.500Z"}}) {
    EXPECT_EQ(evaluate_text(expression, message), quote_text(expected)) << expression;
  }
  EXPECT_EQ(evaluate_text("value.a", {{}, R"({"a": "x", "b": 18446744073709551615})"}), R"("x")");
  EXPECT_EQ(evaluate_text("timestamp"), "omitted");
}

TEST_F(MessageMapperTest, SelectsAmongManyFields) {
  std::string arguments;
  for (int index = 0; index < 40; ++index) arguments += fmt::format("value.f{}, ", index);
  EXPECT_EQ(evaluate_text("coalesce(" + arguments + "'')", {{}, R"({"f":1, "f37":"x", "g":1})"}),
            R"("x")");
}

TEST_F(MessageMapperTest, RefusesExpressionsThatDependOnMoreThanTheMessage) {
  for (const char* expression :
       {"datetime()", "timestamp()", "date.statement('UTC')", "time.transaction()",
        "datetime.truncate('day')", "datetime({timezone: 'UTC'})", "date({timezone: value.zone})",
        "epochgraph.epoch()", "epochgraph.age_ms()", "[x IN value | localtime()][0]"}) {
    EXPECT_THAT(evaluate_text(expression), HasSubstr("cannot read the clock")) << expression;
  }
  EXPECT_THAT(evaluate_text("toString(rand())"), HasSubstr("random function rand()"));
  EXPECT_THAT(evaluate_text("COUNT { (:Card) }"), HasSubstr("cannot read the graph"));
  EXPECT_THAT(evaluate_text("$keys"), HasSubstr("no parameters"));
  EXPECT_THAT(evaluate_text("count(*)"), HasSubstr("aggregate"));
}

TEST_F(MessageMapperTest, RefusalNamesTheEntryAndTheExpression) {
  EXPECT_EQ(evaluate_text("value.a +"),
            R"(refused: mapping[0].props.email ("value.a +"): the expression is incomplete)");
  EXPECT_THAT(evaluate_text("key + active"), HasSubstr("(line 1, column 7)"));
  for (const char* expression : {"", "1) AS a, (2", "1 AS a", "1, 2", "(1", "1 /*", "[key]", "'a"})
    EXPECT_THAT(evaluate_text(expression), StartsWith("refused: mapping[0].props")) << expression;
  for (const auto& [entry, cause] : std::vector<std::pair<const char*, const char*>>{
           {"1", "mapping[1] must be a JSON object"},
           {R"({"op": "merge"})", R"(mapping[1]: "op" must be)"},
           {R"({"op": "noop", "if": "true"})", R"(unknown field "if")"},
           {R"({"op": "noop", "when": "1"})", "expected BOOLEAN"},
           {R"({"op": "noop", "when": true, "when": true})", R"(repeats the field "when")"},
           {R"({"op": "delete_node", "label": "Shop", "id": "key"})", R"("Shop" is not in the)"},
           {R"({"op": "delete_node", "label": "Card"})", R"(lacks the field "id")"},
           {R"({"op": "delete_node", "label": "Card", "id": 1})", "expected STRING"},
           {R"({"op": "delete_node", "label": "Card", "id": {}})", "expression in a string"},
           {R"({"op": "upsert_node", "label": "Card", "id": "key", "props": {"x": 1}})",
            R"(declares no property "x")"}}) {
    EXPECT_THAT(map_message(fmt::format(R"({{"op": "noop"}}, {})", entry)),
                AllOf(StartsWith("refused: mapping[1]"), HasSubstr(cause)));
  }
}

TEST_F(MessageMapperTest, InvalidMessageNamesTheCause) {
  const auto map_value = [&](std::string_view value) {
    return map_message(
        R"({"when":"value.on","op":"delete_node","label":"Account","id":"6/value.n"})",
        {{}, value});
  };
  EXPECT_EQ(map_value(R"({"on": true, "n": 2})"),
            R"({"op":"delete_node","label":"Account","id":3})");
  EXPECT_EQ(map_value(R"({"on": null, "n": 0})"), "");
  EXPECT_EQ(map_value(R"({"on": true})"),
            R"(invalid: mapping[0].id ("6/value.n"): the id is null)");
  EXPECT_THAT(map_value(R"({"on": true, "n": 0})"), HasSubstr("zero"));
  EXPECT_THAT(map_value(R"({"on": true, "n": 2.5})"), HasSubstr("has the type int"));
  EXPECT_THAT(map_value(R"({"on": 1})"), StartsWith("invalid: mapping[0].when"));
  EXPECT_THAT(map_value("7"), HasSubstr("cannot read the property"));
  EXPECT_THAT(map_value("{"), HasSubstr("malformed JSON"));
  EXPECT_THAT(map_value(""), HasSubstr("malformed JSON"));
}

TEST_F(MessageMapperTest, OnlyAnExplicitNullRemovesAProperty) {
  const SourceMessage message{R"({"a": null})", R"({"a": null, "b": {}, "c": "x", "d": [null]})"};
  for (const char* expression : {"value.a", "toLower(value['a'])", "value.d[-1]", "key.a", "null",
                                 "nullIf(value.c, 'x')", "CASE WHEN value.c = 'y' THEN 'y' END"})
    EXPECT_EQ(evaluate_text(expression, message), "null") << expression;
  for (const char* expression : {"value.x", "toLower(value.b.x)", "key.c", "value.c + value['x']",
                                 "CASE WHEN value.x = 'y' THEN 'y' END"})
    EXPECT_EQ(evaluate_text(expression, message), "omitted") << expression;
  EXPECT_THAT(evaluate_text("toString(toInteger(value.c))", message), HasSubstr("conversion"));

  const std::string entry = R"({"op":"upsert_node","label":"Account","id":1,"props":)";
  const std::string mapping = entry + R"({"email":"value.email","flagged_at":"value.at"}})";
  EXPECT_EQ(map_message(mapping, {{}, R"({"at": 5})"}), entry + R"({"flagged_at":5}})");
  EXPECT_EQ(map_message(mapping, {{}, R"({"email": "x"})"}), entry + R"({"email":"x"}})");
  EXPECT_EQ(map_message(mapping, {"1"}), entry + "{}}");
}

TEST_F(MessageMapperTest, NullIsJudgedByWhatWasEvaluated) {
  const SourceMessage message{
      {}, R"({"a": null, "b": {}, "c": "x", "k": "a", "e": [], "items": [{"note": null}]})"};
  for (const char* expression :
       {"value.a.x", "value.e[0]", "head(value.e)", "last(value.items).note", "value[value.k]",
        "coalesce(value.x, null)", "toString(toIntegerOrNull(value.c))",
        "CASE WHEN value.c = 'y' THEN value.x ELSE null END",
        "CASE WHEN value.x = 'y' THEN 'y' ELSE value.a END",
        "CASE WHEN value.x IS NOT NULL THEN value.x END"})
    EXPECT_EQ(evaluate_text(expression, message), "null") << expression;
  for (const char* expression :
       {"coalesce(value.a, value.b).x", "last(value.items).x", "value[value.c]"})
    EXPECT_EQ(evaluate_text(expression, message), "omitted") << expression;
  EXPECT_THAT(evaluate_text("CASE WHEN value.c = 'x' THEN toString(toFloat(value.c)) END", message),
              HasSubstr("conversion"));
  EXPECT_EQ(evaluate_text("toString(coalesce(toInteger(value.c), 7))", message), R"("7")");

  const auto test_condition = [&](std::string_view condition) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), message);
  };
  for (const char* condition :
       {"value.a.x = 'y'", "value.b > 100 AND value.c = 'y'", "value.c = true OR value.c = 'true'"})
    EXPECT_EQ(test_condition(condition), "") << condition;
  EXPECT_EQ(test_condition("value.b = 1 OR value.c = 'x'"), R"({"op":"noop"})");
  for (const char* condition :
       {"toFloat(value.c) > 100", "any(item IN value.items WHERE item.x = 1)",
        "value.c > 100 AND value.k = 'a'", "value.c = 1 OR value.c = 2"})
    EXPECT_THAT(test_condition(condition), StartsWith("invalid")) << condition;
}

TEST_F(MessageMapperTest, ExplicitNullOverridesAMissingFieldInCaseAndCoalesce) {
  const SourceMessage message{{}, R"({"a": null, "b": {}, "c": "x"})"};
  for (const char* expression :
       {"CASE WHEN value.x > 90 THEN 'y' WHEN value.c = 'x' THEN null END",
        "CASE WHEN value.x > 90 THEN 'y' WHEN value.c = 'x' THEN value.a END",
        "CASE value.c WHEN value.x THEN 'y' WHEN 'x' THEN null END",
        "CASE WHEN value.x > 90 AND value.c = 'y' THEN 'y' ELSE null END",
        "coalesce(value.a, value.x)", "coalesce(value.x, value.a)",
        "coalesce(value.x, toLower(value['a']), value.y)",
        "toString(coalesce(toInteger(value.c), null))"})
    EXPECT_EQ(evaluate_text(expression, message), "null") << expression;
  for (const char* expression :
       {"CASE WHEN value.a > 90 THEN 'y' WHEN value.c = 'x' THEN value.x END",
        "CASE WHEN value.x > 90 THEN 'y' WHEN value.c = 'y' THEN null END",
        "coalesce(value.x, value.y)", "coalesce(value.a.x, value.b.x)",
        "coalesce(toString(toInteger(value.c)), value.x)", "value.x + coalesce(value.a, value.y)",
        "coalesce(value.a, value.c) + value.x"})
    EXPECT_EQ(evaluate_text(expression, message), "omitted") << expression;
}

TEST_F(MessageMapperTest, RenamedNestedFieldNeitherErasesNorSkips) {
  const SourceMessage message{
      {}, R"({"a": null, "b": {}, "e": [], "items": [{"kind": "x"}, {"kind": "y", "n": 1}]})"};
  for (const char* expression :
       {"coalesce(value.b.x, value.a.x)", "coalesce(value.x, value.a.x, value.a.y)"})
    EXPECT_EQ(evaluate_text(expression, message), "omitted") << expression;
  for (const char* expression :
       {"coalesce(value.a.x, value.a.y)", "coalesce(value.b.x, value.a.x, null)",
        "coalesce(value.x, coalesce(value.a.x, null))"})
    EXPECT_EQ(evaluate_text(expression, message), "null") << expression;

  const auto test_condition = [&](std::string_view condition) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), message);
  };
  for (const char* condition : {"size([i IN value.items WHERE i.type = 'x']) > 0",
                                "head([i IN value.items WHERE i.type = 'x']) IS NOT NULL"})
    EXPECT_THAT(test_condition(condition), HasSubstr("the message lacks")) << condition;
  for (const char* condition :
       {"size([i IN value.items WHERE i.kind = 'z']) > 0",
        "size([i IN value.items WHERE i.n = 1]) > 1", "size([i IN value.e WHERE i.n = 1]) > 0",
        "size([i IN value.items WHERE i.type IS NOT NULL AND i.type = 'x']) > 0",
        "size([i IN coalesce(value.x, []) WHERE i.n = 1]) > 0"})
    EXPECT_EQ(test_condition(condition), "") << condition;
}

TEST_F(MessageMapperTest, MissingTtlFieldIsInvalid) {
  auto catalog = std::make_shared<Catalog>();
  catalog->schema =
      *parse_schema_json(R"({"nodes": {"Card": {"id": "string"}, "Device": {"id": "string"}},
      "edges": {"USED": {"endpoints": [["Card", "Device"]], "props": {"at": "timestamp"},
                         "ttl": {"property": "at", "duration": "P1D"}}}})");
  catalog_ = catalog;
  EXPECT_THAT(map_message(R"({"op":"upsert_edge","type":"USED","from":{"label":"Card","id":"key"},)"
                          R"("to":{"label":"Device","id":"key"},"props":{"at":"value.at"}})",
                          {"1", "{}"}),
              HasSubstr("must carry its ttl property"));
}

TEST_F(MessageMapperTest, ConditionSkipsOnlyWhatItRulesOut) {
  const auto test_condition = [&](std::string_view condition) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition),
                       {{}, R"({"kind": "a", "amount": "500", "at": "2027-01-06T09:30:00Z"})"});
  };
  for (const char* condition : {"value.kind = 'b'", "value.kind = 'b' AND value.type = 'a'",
                                "value.type IS NOT NULL", "value.kind = 'b' AND value.amount > 1"})
    EXPECT_EQ(test_condition(condition), "") << condition;
  EXPECT_THAT(test_condition("value.type = 'a'"), HasSubstr("a field that the message lacks"));
  for (const char* condition :
       {"value.amount > 100", "value.amount = 500", "value.amount IN [500]",
        "1 < value.amount + '' < 900", "value.at > datetime('2020-01-01T00:00Z')",
        "CASE value.amount WHEN 500 THEN true ELSE false END"})
    EXPECT_THAT(test_condition(condition), HasSubstr("type error")) << condition;
}

TEST_F(MessageMapperTest, PlaceholderTextIsNoTypeMismatch) {
  const auto test_condition = [&](std::string_view condition) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition),
                       {{}, R"({"n": 5, "p": "N/A", "q": "500", "f": false, "a": {"x": 1},
                                "b": {"x": "1"}})"});
  };
  for (const char* condition :
       {"value.n <> 'N/A'", "value.n <> '' AND value.n > 3", "NOT value.n IN ['N/A', '']",
        "CASE WHEN value.n = 'N/A' THEN false ELSE true END", "value.a <> value.b",
        "CASE value.n WHEN '' THEN false ELSE true END", "value.p > 100 OR value.p = 'N/A'",
        "CASE value.p WHEN 1 THEN false WHEN 'N/A' THEN true END"})
    EXPECT_EQ(test_condition(condition), R"({"op":"noop"})") << condition;
  for (const char* condition :
       {"value.p <> 'N/A' AND value.p > 3", "value['f'] = true OR value['f'] = 'true'",
        "{block: true}[value.p]", "value.n > 100 OR value.n = 'N/A'"})
    EXPECT_EQ(test_condition(condition), "") << condition;
  for (const char* condition :
       {"value.q > 100 OR value.q = 'N/A'", "value.q = 500 OR value.q = 'N/A'", "value.q <> 500",
        "value.n = 'active'", "value.n <> '5'", "NOT value.q IN [500]",
        "CASE value.q WHEN 500 THEN true WHEN 'N/A' THEN false END"})
    EXPECT_THAT(test_condition(condition), HasSubstr("type error")) << condition;
}

TEST_F(MessageMapperTest, ValueThatTheMappingExpectsIsNoTypeMismatch) {
  const auto map_value = [&](const std::vector<std::string>& conditions, std::string_view value) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})",
                                   fmt::join(conditions, R"("},{"op":"noop","when":")")),
                       {{}, fmt::format(R"({{"f": {}, "n": 100}})", value)});
  };
  for (const std::string other :
       {"(value.f > 100 AND value.n = 100)", "100 < value.f", "toFloatOrNull(value.f) > 100",
        "100 < value.f < 900", "value['f'] > value.n", "value.f IN [500]"}) {
    for (const std::string test : {"value.f = 'N/A'", "'N/A' = value.f", "value.f IN ['N/A']"}) {
      for (const std::vector<std::string>& conditions : std::vector<std::vector<std::string>>{
               {fmt::format("{} OR {}", test, other)},
               {fmt::format("CASE WHEN {} OR {} THEN true ELSE false END", other, test)},
               {test, other}}) {
        SCOPED_TRACE(conditions[0] + ", " + other);
        EXPECT_EQ(map_value(conditions, "5"), "");
        EXPECT_EQ(map_value(conditions, "500"), R"({"op":"noop"})");
        EXPECT_EQ(map_value(conditions, R"("N/A")"), R"({"op":"noop"})");
        if (other.starts_with("toFloat")) continue;
        EXPECT_THAT(map_value(conditions, R"("500")"), HasSubstr("type error"));
      }
    }
  }
  EXPECT_EQ(map_value({"value.f > 0 OR value.f = true"}, "false"), "");
  EXPECT_EQ(map_value({"value.f > 100 OR value.f > '100'"}, "5"), "");
  EXPECT_EQ(map_value({"value.f = true OR toLower(toString(value.f)) = 'yes'"}, R"("no")"), "");
  EXPECT_THAT(map_value({"value.f > 100 OR value.f = '0'"}, R"("500")"), HasSubstr("type error"));
  EXPECT_THAT(map_value({"value.f = 'a'", "value.f = 'b'"}, "5"), HasSubstr("type error"));
}

TEST_F(MessageMapperTest, FilterCountsOnlyIfItLeavesTheConditionUndecided) {
  const SourceMessage message{{}, R"({"s": "1,5", "o": null,
      "items": [{"n": 5, "z": null, "s": "1,500.00"}, {"s": "5"}]})"};
  const auto test_condition = [&](std::string_view condition) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), message);
  };
  for (const char* condition :
       {"size([i IN value.items WHERE i.x > 100]) > 0 AND value.s = 'order'",
        "size([i IN value.items WHERE i.n > 100]) > 0", "any(i IN value.items WHERE i.n > 100)",
        "size([i IN value.items WHERE i.z > 100]) > 0",
        "size([i IN [j IN value.items | j.n] WHERE i > 100]) > 0",
        "size([i IN value.items WHERE toFloatOrNull(i.s) > 100]) > 0"})
    EXPECT_EQ(test_condition(condition), "") << condition;
  for (const char* condition : {"size([i IN value.items WHERE i.x > 100]) > 0 OR value.s = 'order'",
                                "size([i IN [j IN value.items | j.x] WHERE i = 'x']) > 0",
                                "any(i IN [j IN value.items | j.x] WHERE i = 'x')"})
    EXPECT_THAT(test_condition(condition), HasSubstr("the message lacks")) << condition;
  for (const char* condition : {"size([i IN value.items WHERE toFloat(i.s) > 100]) > 0",
                                "size([i IN [j IN value.items | toFloat(j.s)] WHERE i > 100]) > 0",
                                "any(i IN value.items WHERE toFloat(i.s) > 100)"})
    EXPECT_THAT(test_condition(condition), HasSubstr("conversion")) << condition;
  EXPECT_EQ(evaluate_text("toString(coalesce(toInteger(value.s), value.o.x))", message), "omitted");
}

TEST_F(MessageMapperTest, ElementThatAnotherOperandDecidesDoesNotHideAMissingField) {
  const SourceMessage message{{}, R"({"x": 1, "items": [{"k": 1}, {"k": 1, "n": 5}, {"k": 2}],
      "orders": [{"items": [{"k": 1}]}, {"items": [{"k": 1, "n": 5}]}, {"items": []}]})"};
  for (const char* form :
       {"any(i IN value.items WHERE {})", "size([i IN value.items WHERE {}]) > 0",
        "any(o IN value.orders WHERE any(i IN o.items WHERE {}))"}) {
    const auto test_filter = [&](std::string_view filter) {
      return map_message(
          fmt::format(R"({{"op":"noop","when":"{}"}})", fmt::format(fmt::runtime(form), filter)),
          message);
    };
    for (const char* filter : {"i.k = 1 AND i.x > 100", "i['x'] > value.x AND i.k = 1",
                               "i.k = 1 AND i.k > value.y", "i.k = 1 AND coalesce(i.x, i.y) > 100"})
      EXPECT_THAT(test_filter(filter), HasSubstr("the message lacks")) << form << filter;
    for (const char* filter :
         {"i.k = 1 AND i.n > 100", "i.n > 100 AND i.n < 200", "i.k = 3 AND i.x > 1",
          "coalesce(i.x, i.n) > 100", "i.x IS NOT NULL AND i.x > 100"})
      EXPECT_EQ(test_filter(filter), "") << form << filter;
  }
  EXPECT_EQ(evaluate_text("CASE WHEN any(i IN value.items WHERE i.k = 1 AND i.x > 1) THEN 'a' END",
                          message),
            "omitted");
}

TEST_F(MessageMapperTest, UnrelatedComparisonExemptsNoTypeMismatch) {
  const auto test_conditions = [&](const std::vector<std::string>& conditions) {
    return map_message(
        fmt::format(R"({{"op":"noop","when":"{}"}})",
                    fmt::join(conditions, R"("},{"op":"noop","when":")")),
        {{}, R"({"texts": ["95"], "numbers": [7], "n": 500, "s": "100", "p": "N/A"})"});
  };
  for (const std::vector<std::string>& conditions : std::vector<std::vector<std::string>>{
           {"any(s IN value.texts WHERE s = 95)", "any(t IN value.texts2 WHERE t = '51')"},
           {"any(t IN value.numbers WHERE t = 'a')", "any(s IN [value.n] WHERE s > 900)"},
           {"any(t IN tail([0] + value.numbers) WHERE t = 'a')",
            "any(s IN [value.n] WHERE s > 900)"},
           {"size([t IN value.numbers WHERE t = 'a']) > 0"},
           {"value.n > value.s", "value.n > 10000"},
           {"value.s < value.n", "value.n > 10000"},
           {"value.n > coalesce(value.s, 0)", "value.n > 10000"},
           {"value.n IN value.texts", "value.n > 10000"}})
    EXPECT_THAT(test_conditions(conditions), HasSubstr("type error")) << conditions[0];
  EXPECT_EQ(test_conditions({"any(t IN value.numbers WHERE t = 'N/A')",
                             "any(s IN coalesce(value.numbers, []) WHERE s > 90)"}),
            "");
  EXPECT_EQ(test_conditions({"value.n > value.p", "value.p = 'N/A'"}), R"({"op":"noop"})");
}

TEST_F(MessageMapperTest, TemporalFunctionOfAMapNeverReadsTheMessageTime) {
  const SourceMessage message{{}, R"({"zone": {"timezone": "UTC"}, "year": {"year": 2020}})", 1500};
  for (const char* function : {"datetime", "date", "localtime"}) {
    EXPECT_THAT(evaluate_text(fmt::format("toString({}(value.zone))", function), message),
                HasSubstr("current time"));
  }
  EXPECT_EQ(evaluate_text("toString(date(value.year))", message), R"("2020-01-01")");
}

TEST_F(MessageMapperTest, DebeziumExampleRefusesATruncation) {
  simdjson::dom::parser parser;
  const std::string mapping =
      simdjson::minify(parser.parse(read_example("debezium.json"))["mapping"].value());
  EXPECT_THAT(map_message(mapping.substr(1, mapping.size() - 2),
                          {{}, R"({"op": "t", "before": null, "after": null})"}),
              StartsWith("invalid"));
}

TEST_F(MessageMapperTest, EnforcesLimits) {
  const auto repeat_entry = [](std::string_view entry, std::size_t count) {
    return fmt::format("{}", fmt::join(std::vector(count, entry), ","));
  };
  EXPECT_THAT(map_message(""), HasSubstr("1 to 256 entries"));
  EXPECT_THAT(map_message(repeat_entry(R"({"op":"noop"})", 257)), HasSubstr("1 to 256 entries"));
  EXPECT_THAT(evaluate_text(std::string(128 << 10, '1')), HasSubstr("the limit is 131072"));
  EXPECT_THAT(evaluate_text("size([a IN range(1, value) | size([b IN range(1, value) | b])])",
                            {{}, "1000"}),
              AllOf(StartsWith("invalid"), HasSubstr("steps")));
  EXPECT_THAT(evaluate_text("size(range(1, 1000000000))"), StartsWith("refused"));
  EXPECT_THAT(evaluate_text("value", {{}, std::string(200, '[') + std::string(200, ']')}),
              HasSubstr("nested"));
  EXPECT_THAT(map_message(repeat_entry(R"({"op":"delete_node","label":"Card","id":"key"})", 20),
                          {std::string(1 << 20, 'a')}),
              HasSubstr("events of the message exceed"));
  EXPECT_THAT(evaluate_text("key", {std::string(17 << 20, 'a')}), HasSubstr("limit of a mapping"));
}

TEST_F(MessageMapperTest, TrackingOfANullDoesNotCountTowardTheStepLimit) {
  const std::string value =
      fmt::format("[{}]", fmt::join(std::vector<std::string>(20'000, R"({"k":1})"), ","));
  EXPECT_EQ(evaluate_text("head([i IN value WHERE i.k = 2 | 'x'])", {{}, value}), "null");
  EXPECT_EQ(evaluate_text("head([i IN value WHERE i.x = 2 | 'x'])", {{}, value}), "omitted");
}

TEST_F(MessageMapperTest, TrackingCostDoesNotGrowWithTheSizeOfASubject) {
  const std::string value =
      fmt::format(R"({{"limit": 9, "items": [{}]}})",
                  fmt::join(std::vector<std::string>(5000, R"({"n":1,"k":"a"})"), ","));
  for (const char* limit : {"value.limit", "coalesce(value.after, value).limit", "value['limit']",
                            "CASE WHEN i.n = 1 THEN value END.limit", "value.items[0].n"}) {
    SCOPED_TRACE(limit);
    const auto format_filter = [&](std::string_view field) {
      return fmt::format("[i IN value.items WHERE i.{} > {} | 'x']", field, limit);
    };
    EXPECT_EQ(evaluate_text(fmt::format("head({})", format_filter("n")), {{}, value}), "null");
    EXPECT_THAT(
        map_message(fmt::format(R"({{"op":"noop","when":"size({}) > 0"}})", format_filter("x")),
                    {{}, value}),
        HasSubstr("the message lacks"));
  }
}

TEST_F(MessageMapperTest, DecidedElementDoesNotHideAMissingFieldOfADerivedList) {
  const SourceMessage message{{}, R"({"a": "NL", "z": null,
      "items": [{"k": 1, "n": 5}, {"k": 1}, {"k": 2}]})"};
  const auto test_condition = [&](std::string_view condition) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), message);
  };
  for (const char* condition :
       {"any(c IN [value.a, value.x] WHERE c = 'NG')",
        "size([c IN [value.a, value.x] WHERE c = 'NG']) > 0",
        "any(a IN [i IN value.items | {k: i.k, t: i.x * 2}] WHERE a.k = 1 AND a.t > 100)"})
    EXPECT_THAT(test_condition(condition), HasSubstr("the message lacks")) << condition;
  for (const char* condition :
       {"any(c IN [value.a, value.z] WHERE c = 'NG')",
        "any(c IN [value.a, value.x] WHERE c IS NOT NULL AND c = 'NG')",
        "any(c IN [value.a, coalesce(value.x, '')] WHERE c = 'NG')",
        "any(a IN [i IN value.items | {k: i.k, t: i.n * 2}] WHERE a.k = 1 AND a.t > 100)",
        "any(a IN [i IN value.items | {k: i.k, t: i.x * 2}] WHERE a.k = 3 AND a.t > 100)"})
    EXPECT_EQ(test_condition(condition), "") << condition;
  EXPECT_EQ(
      evaluate_text("CASE WHEN any(c IN [value.x, value.a] WHERE c = 'NG') THEN 'a' END", message),
      "omitted");
}

TEST_F(MessageMapperTest, NullInADerivedListIsAttributedToItsOwnField) {
  const SourceMessage message{{}, R"({"a": "NL", "billing": {"country": null},
      "items": [{"k": 1, "n": 5, "optional": 1}, {"k": 2, "n": null}]})"};
  const auto expect_result = [&](const char* list, const char* predicate, const auto& matcher) {
    for (const char* form : {"any(a IN {} WHERE {})", "size([a IN {} WHERE {}]) > 0"}) {
      const std::string condition = fmt::format(fmt::runtime(form), list, predicate);
      EXPECT_THAT(map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), message),
                  matcher)
          << condition;
    }
  };
  const char* const maps = "[i IN value.items | {k: i.k, n: i.n, optional: i.optional, x: i.x}]";
  expect_result("[value.billing, value.shipping]", "a IS NOT NULL AND a.country = 'NG'", "");
  expect_result(maps, "a.n > 100", "");
  expect_result(maps, "a.optional > 100", "");
  expect_result(maps, "size([j IN [7] WHERE a.optional > j]) > 0", "");
  const auto is_invalid = HasSubstr("the message lacks");
  expect_result("[value.billing, value.shipping]", "a.country = 'NG'", is_invalid);
  expect_result(maps, "a.k = 1 AND a.x > 100", is_invalid);
  expect_result("[i IN value.items | i {.k, .x}]", "a.k = 1 AND a['x'] > 100", is_invalid);
  expect_result("[{x: value.x, y: value.y}, {x: 1, y: 1}]", "coalesce(a.x, a.y) > 9", is_invalid);
  expect_result(maps, "coalesce(a.x, a.optional) > 9", "");
  expect_result("toStringList([value.a, value.x])", "a = 'NG'", is_invalid);
  for (const char* predicate : {"'NG' IN a", "head(a) = 'NG'", "a[0] = 'NG'", "a = ['NG']"})
    expect_result("[[value.a], [value.x]]", predicate, is_invalid);
}

TEST_F(MessageMapperTest, OrderOfOperandsInAnIterationDoesNotMatter) {
  const SourceMessage message{{}, R"({"z": null, "items": [{"k": "score", "v": 95, "n": 5},
      {"k": "country", "v": "US"}]})"};
  const auto test_condition = [&](std::string_view condition) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), message);
  };
  for (const char* form :
       {"any(i IN value.items WHERE {} AND {})", "size([i IN value.items WHERE {} AND {}]) > 0",
        "any(j IN [1] WHERE j = 1 AND any(i IN value.items WHERE {} AND {}))",
        "any(i IN value.items WHERE {} AND any(j IN [1] WHERE j = 1 AND {}))"}) {
    const auto expect_result = [&](const char* left, const char* right, const auto& matcher) {
      for (const std::string& condition : {fmt::format(fmt::runtime(form), left, right),
                                           fmt::format(fmt::runtime(form), right, left)})
        EXPECT_THAT(test_condition(condition), matcher) << condition;
    };
    expect_result("i.v > 100", "i.k = 'country'", HasSubstr("type error"));
    expect_result("i.x = 0", "i.k = 'score'", HasSubstr("the message lacks"));
    expect_result("(i.x = 0 OR i.x IS NULL)", "i.n > 100", "");
    // A mismatch that the enclosing iteration would decide still fails in the inner one.
    if (std::string_view(form).find("{} AND any") != std::string_view::npos) continue;
    expect_result("i.v = 'US'", "i.k = 'country'", R"({"op":"noop"})");
    expect_result("i.v = 'NL'", "i.k = 'country'", "");
    expect_result("i.v = 'US'", "i.k = 'country' AND value.z", "");
  }
  EXPECT_THAT(test_condition("value.items[0].v = '95' AND any(j IN [1] WHERE j = 1 AND j > 0)"),
              HasSubstr("type error"));
}

TEST_F(MessageMapperTest, ExpectedPlaceholderIsExemptInAFieldWithADefault) {
  for (const auto& [ordering, equality] :
       {std::pair{"coalesce(value.x, 0) > 5", "value.x = 'N/A'"},
        std::pair{"coalesce(value.x, 0) > 5", "coalesce(value.x, '') = 'N/A'"},
        std::pair{"value.x > 5", "coalesce(value.x, 'N/A') = 'N/A'"}}) {
    const std::string entries = fmt::format(
        R"({{"op":"noop","when":"{}"}},{{"op":"noop","when":"{}"}})", ordering, equality);
    SCOPED_TRACE(entries);
    EXPECT_EQ(map_message(entries, {{}, R"({"x": "N/A"})"}), R"({"op":"noop"})");
    EXPECT_EQ(map_message(entries, {{}, R"({"x": 7})"}), R"({"op":"noop"})");
    EXPECT_EQ(map_message(entries, {{}, R"({"x": 1})"}), "");
    for (const char* value : {R"({"x": "500"})", R"({"x": "other"})", R"({"x": true})"})
      EXPECT_THAT(map_message(entries, {{}, value}), HasSubstr("type error"));
  }
}

TEST_F(MessageMapperTest, DefaultedFieldCountsAsTheFieldInChainsAndArithmetic) {
  const auto test_condition = [&](std::string_view condition, std::string_view value) {
    return map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), {{}, value});
  };
  for (const char* condition : {"coalesce(value.x, 'N/A') = 'N/A' OR toInteger(value.x) > 500",
                                "coalesce(value.x, 'N/A') = 'N/A' OR value.x * 2 > 500"})
    EXPECT_EQ(test_condition(condition, R"({"x": 30})"), "") << condition;
  const char* const chain = "5 < coalesce(value.x, 0) < 9 OR value.x = 'N/A'";
  EXPECT_EQ(test_condition(chain, R"({"x": "N/A"})"), R"({"op":"noop"})");
  EXPECT_THAT(test_condition(chain, R"({"x": "7"})"), HasSubstr("type error"));
  for (const char* condition :
       {"coalesce(value.x, '') = 'active'",
        "coalesce(value.x, value.y) IS NOT NULL AND coalesce(value.x, value.y) = 'active'"})
    EXPECT_THAT(test_condition(condition, R"({"x": 30})"), HasSubstr("type error")) << condition;
}

TEST_F(MessageMapperTest, CoalesceExpectsTheValuesOfTheFieldThatSuppliesIt) {
  const char* const entries = R"({"op":"noop","when":"coalesce(value.x, value.y) > 5"},
                                 {"op":"noop","when":"value.x > '900'"})";
  EXPECT_EQ(map_message(entries, {{}, R"({"x": "500"})"}), "");
  EXPECT_THAT(map_message(entries, {{}, R"({"x": null, "y": "500"})"}), HasSubstr("type error"));
  EXPECT_THAT(map_message(entries, {{}, R"({"renamed": 7})"}), HasSubstr("the message lacks"));
}

TEST_F(MessageMapperTest, MissingFieldInATestIsTrackedThroughAComputedDefault) {
  const SourceMessage message{{}, R"({"n": 5, "k": "b", "a": null})"};
  const auto evaluate_case = [&](const char* field, const char* fallback) {
    return evaluate_text(
        fmt::format("CASE WHEN value.{} = 'x' THEN 'y' ELSE {} END", field, fallback), message);
  };
  for (const char* fallback :
       {"CASE WHEN value.n > 90 THEN 'z' END", "toUpper(CASE value.n WHEN 90 THEN 'z' END)",
        "'z' + CASE WHEN value.n > 90 THEN 'z' END", "{a: 'z'}[value.k]", "nullIf(value.k, 'b')"}) {
    EXPECT_EQ(evaluate_case("x", fallback), "omitted") << fallback;
    EXPECT_EQ(evaluate_case("k", fallback), "null") << fallback;
  }
  for (const char* fallback : {"CASE WHEN value.n = 5 THEN null END", "toLower(value.a)",
                               "CASE WHEN value.n > 90 THEN 'z' ELSE value.a END"})
    EXPECT_EQ(evaluate_case("x", fallback), "null") << fallback;
}

TEST_F(MessageMapperTest, FieldThatOneElementLacksLeavesAPropertyUnchanged) {
  for (const char* expression :
       {"reduce(s = '', a IN [i IN value | i {.k, .n}] | s + a.n)",
        "last(coalesce([i IN value | i.n], []))",
        "last(CASE WHEN size(value) > 0 THEN [i IN value | i.n] ELSE ['a'] END)"}) {
    EXPECT_EQ(evaluate_text(expression, {{}, R"([{"n": "a"}, {}])"}), "omitted") << expression;
    EXPECT_EQ(evaluate_text(expression, {{}, R"([{"n": "a"}, {"n": null}])"}), "null")
        << expression;
  }
  EXPECT_EQ(map_message(R"j({"op":"noop","when":"any(b IN [a IN [i IN value | i {.x, .n}] | )j"
                        R"j(coalesce(a.x, a.n)] WHERE b > 9)"})j",
                        {{}, R"([{"n": 1}, {}])"}),
            "");
}

TEST_F(MessageMapperTest, UnreadMemberIsNotTheCauseOfAnotherNull) {
  for (const char* form : {"size([a IN {} WHERE a.n > 1])", "head({}).n", "{}[0]['n']",
                           "reduce(s = 0, a IN {} | s + a.n)"}) {
    const std::string entry =
        fmt::format(R"({{"op":"noop","when":"{} > value.limit"}})",
                    fmt::format(fmt::runtime(form), "[i IN value.items | {n: i.n, note: i.note}]"));
    SCOPED_TRACE(entry);
    EXPECT_EQ(map_message(entry, {{}, R"({"items": [{"n": 5}], "limit": null})"}), "");
    for (const char* value : {R"({"items": [{"n": 5}]})", R"({"items": [{}], "limit": null})",
                              R"({"items": [{}], "limit": 1})"})
      EXPECT_THAT(map_message(entry, {{}, value}), HasSubstr("the message lacks")) << value;
  }
  EXPECT_EQ(map_message(R"({"op":"noop","when":"size([a IN [i IN value.items | i {.n}] )"
                        R"(WHERE a.n > 5]) > value.limit"})",
                        {{}, R"({"items": [{"n": 1}, {}], "limit": null})"}),
            "");
  EXPECT_EQ(evaluate_text("head([a IN [value.x, value.y] WHERE a IS NOT NULL])", {{}, "{}"}),
            "omitted");
}

TEST_F(MessageMapperTest, ChecksCostNoSteps) {
  const std::string value = fmt::format(
      "[{}]", fmt::join(std::vector<std::string>(45'000, R"({"n":1,"s":"a","z":null})"), ","));
  const auto test_predicate = [&](std::string_view predicate) {
    return map_message(
        fmt::format(R"j({{"op":"noop","when":"any(i IN value WHERE {})"}})j", predicate),
        {{}, value});
  };
  for (const char* predicate : {"i.n > 1 OR i.n < 0", "i.s =~ 'b'", "i.z > 1"})
    EXPECT_EQ(test_predicate(predicate), "") << predicate;
  EXPECT_THAT(test_predicate("i.x > 1"), HasSubstr("the message lacks"));
}

TEST_F(MessageMapperTest, ResetsTheStepLimitForEachMessage) {
  const auto mapper = *MessageMapper::compile_mapping(
      R"j([{"when": "all(n IN range(1, value) WHERE n <> 7)", "op": "noop"},
           {"when": "size([n IN range(1, value) | n]) > 1", "op": "delete_node",
            "label": "Card", "id": "key"}])j",
      catalog_);
  EXPECT_FALSE(mapper->map_message({"a", "100000"}, catalog_->schema));
  for (int index = 0; index < 8; ++index)
    EXPECT_TRUE(mapper->map_message({"a", "20000"}, catalog_->schema));
  EXPECT_TRUE(mapper->has_node_deletes());
}

TEST_F(MessageMapperTest, PreviewPassesMessagesAsAProducerWould) {
  EXPECT_EQ(*preview_messages(R"({"key": 7, "value": 1.0, "timestamp": "2026-01-01T00:00:00Z"})"),
            R"({"results":[{"events":[{"op":"delete_node","label":"Card","id":"71.02026"}],)"
            R"("error":null}]})");
  EXPECT_THAT(*preview_messages("{}"), HasSubstr(R"({"events":[],"error":"mapping[0].id)"));
  EXPECT_THAT(preview_messages(R"({}, {"type": 1})").get_error().message,
              StartsWith("messages[1] has the unknown field"));
  EXPECT_EQ(preview_messages("{}", -1s).get_error().code, ErrorCode::kDeadlineExceeded);
}

// A measurement, for --gtest_also_run_disabled_tests.
TEST_F(MessageMapperTest, DISABLED_MeasuresCpuTime) {
  constexpr int kMessageCount = 200'000;
  for (const std::string name : {"authorizations", "debezium"}) {
    simdjson::dom::parser parser;
    const auto mapper = *MessageMapper::compile_mapping(
        simdjson::minify(parser.parse(read_example(name + ".json"))["mapping"]), catalog_);
    const std::string lines = read_example(name + ".jsonl");
    const simdjson::dom::element message = parser.parse(lines.substr(0, lines.find('\n')));
    const std::string key = simdjson::minify(message["key"]);
    const std::string value = simdjson::minify(message["value"]);
    std::uint32_t event_count = 0;
    const std::clock_t start_time = std::clock();
    for (int index = 0; index < kMessageCount; ++index)
      event_count += mapper->map_message({key, value, index}, catalog_->schema)->event_count;
    const double seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    fmt::print("{}: {} bytes, {:.2f} us per message, {:.0f} events/s\n", name, value.size(),
               seconds * 1e6 / kMessageCount, event_count / seconds);
  }
}

}  // namespace
}  // namespace epochgraph
