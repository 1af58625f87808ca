#include "kafka/mapping/message_mapper.h"

#include <ctime>

#include "kafka/mapping/mapping_test_fixture.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST_F(MessageMapperTest, EvaluatesExpressionsOverSelectedFields) {
  const SourceMessage message{
      "k", R"({"z": 1, "a": {"c": "x", "b": "y\"}"}, "list": [{"n": 2}, {"n": 3}], "z": 4})", 1500};
  for (const auto& [expression, expected] : std::vector<std::pair<const char*, const char*>>{
           {"value.a.c + value.a.b", "xy\"}"},
           {"value.a.c + size(keys(value.a))", "x2"},
           {"toString(value.a IS NULL) + (optional(value.missing) IS NULL)", "falsetrue"},
           {"coalesce(optional(value.missing.b), toUpper('a') + 'b')", "Ab"},
           {"value['a'].c + value.z", "x4"},
           {"toString(reduce(sum = 0, value IN value.list | sum + value.n))", "5"},
           {"CASE WHEN value.z IN range(3, 5) THEN 'in' + key END // Comment", "ink"},
           {"value{.z}.z + ')'", "4)"},
           {"timestamp + duration('P1D')", "1970-01-02T00:00:01.500Z"}}) {
    EXPECT_EQ(evaluate_text(expression, message), quote_text(expected)) << expression;
  }
  EXPECT_EQ(evaluate_text("value.a", {{}, R"({"a": "x", "b": 18446744073709551615})"}), R"("x")");
}

TEST_F(MessageMapperTest, SelectsAmongManyFields) {
  std::string arguments;
  for (int index = 0; index < 40; ++index) arguments += fmt::format("optional(value.f{}), ", index);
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
  EXPECT_EQ(map_value(R"({"on": true, "n": null})"),
            R"(invalid: mapping[0].id ("6/value.n"): the id is null)");
  EXPECT_THAT(map_value(R"({"on": true, "n": 0})"), HasSubstr("zero"));
  EXPECT_THAT(map_value(R"({"on": true, "n": 2.5})"), HasSubstr("has the type int"));
  EXPECT_THAT(map_value(R"({"on": 1})"), StartsWith("invalid: mapping[0].when"));
  EXPECT_THAT(map_value("7"), HasSubstr("cannot read the property"));
  EXPECT_THAT(map_value("{"), HasSubstr("malformed JSON"));
  EXPECT_THAT(map_value(""), HasSubstr("malformed JSON"));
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

TEST_F(MessageMapperTest, CopiesIfExistsAndSuppressFor) {
  const std::string upsert = R"({"op":"upsert_node","label":"Account","id":1,"if_exists":)";
  const std::string deletion = R"({"op":"delete_node","label":"Account","id":1,"suppress_for":)";
  for (const std::string& entry :
       {upsert + "true}", deletion + R"("P30D"})", deletion + R"("forever"})"})
    EXPECT_EQ(map_message(entry), entry);
  for (const std::string& entry : {upsert + R"("value.on"})", deletion + R"("value.days"})"})
    EXPECT_THAT(map_message(entry), StartsWith("refused: mapping[0]"));
}

TEST_F(MessageMapperTest, RequiredPropertiesAreCheckedForEachMessage) {
  auto catalog = std::make_shared<Catalog>();
  catalog->schema = *parse_schema_json(R"({"nodes": {"A": {"id": "int"}}, "edges": {"E": {
      "endpoints": [["A", "A"]], "props": {"at": "timestamp", "status": "int", "version": "int"},
      "merge": {"status": {"latest_by": "version"}}, "ttl": {"property": "at", "duration": "P1D"}}}})");
  catalog_ = catalog;
  const auto map_value = [&](bool if_exists, std::string_view value) {
    return map_message(fmt::format(R"j({{"op":"upsert_edge","type":"E","if_exists":{},
        "from":{{"label":"A","id":1}},"to":{{"label":"A","id":2}},"props":{{"status":1,
        "version":"value.v","at":{{"when":"has(value.at)","value":"value.at"}}}}}})j",
                                   if_exists),
                       {{}, value});
  };
  EXPECT_THAT(map_value(true, R"({"v": 7})"), HasSubstr(R"({"status":1,"version":7})"));
  EXPECT_THAT(map_value(true, R"({"v": null})"), StartsWith("invalid"));
  EXPECT_THAT(map_value(false, R"({"v": 7})"), HasSubstr("must carry its ttl property"));
}

TEST_F(MessageMapperTest, RecordEqualsThatOfTheEventText) {
  auto catalog = std::make_shared<Catalog>();
  catalog->schema = *parse_schema_json(R"({"nodes": {"A": {"id": "int"}, "B": {"id": "string"}},
      "edges": {"E": {"endpoints": [["A", "B"]], "id": "string", "props": {"a": "int",
      "b": "float", "c": "bool", "d": "string", "e": "timestamp", "z": "int"}}}})");
  const std::string long_text = fmt::format("\"{}\"", std::string(5000, 'x'));
  // The expression, the message and the value's JSON in an event.
  std::vector<std::array<std::string, 3>> cases{
      {"date(value.v)", R"("2027-01-06")", R"("2027-01-06")"},
      {"datetime(value.v)", R"("1970-01-02T01:00+01:00")", R"("1970-01-02T00:00:00.000Z")"},
      {"value.v / 0.0", "0", R"("NaN")"}};
  for (const char* json :
       {"null", "0", "1800000000000", "9007199254740993", "2.0", "-0.0", "true", R"("")",
        R"("a\"\u0000")", R"("2027-01-06T09:30Z")", "[1]", "{}", long_text.c_str()})
    cases.push_back({"value.v", json, json});
  std::size_t valid_count = 0;
  for (const std::string operation : {"upsert_edge", "delete_edge"}) {
    for (const std::string property : {"a", "b", "c", "d", "e"}) {
      const auto format_event = [&](std::string_view text_id, std::string_view value) {
        return fmt::format(R"({{"op":"{}","props":{{"z":1,"{}":{}}},"type":"E","id":{},)"
                           R"("to":{{"label":"B","id":{}}},"from":{{"label":"A","id":7}}}})",
                           operation, property, value, text_id, text_id);
      };
      for (const auto& [expression, message, json] : cases) {
        SCOPED_TRACE(fmt::format("{} {} {:.40}", operation, property, json));
        const auto mapper = *MessageMapper::compile_mapping(
            "[" + format_event(R"("key")", '"' + expression + '"') + "]", catalog);
        const auto actual = mapper->map_message({"k", R"({"v":)" + message + "}"}, catalog->schema);
        const auto expected = parse_event_message(format_event(R"("k")", json), catalog->schema);
        ASSERT_EQ(actual.is_ok(), expected.is_ok());
        if (!expected) continue;
        EXPECT_EQ(actual->records, expected->records);
        EXPECT_EQ(actual->event_count, 1);
        ++valid_count;
      }
    }
  }
  EXPECT_EQ(valid_count, 50);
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
  EXPECT_THAT(test_predicate("i.x > 1"), HasSubstr("the field x is absent"));
}

TEST_F(MessageMapperTest, OperandsCostStepsByTheirSize) {
  const auto make_value = [](std::size_t size) {
    return fmt::format(R"({{"a": [{0}], "b": [{1}], "m": {{"c": [{1}], "s": "{2}"}}}})",
                       fmt::join(std::vector(1000, 1), ","), fmt::join(std::vector(size, 2), ","),
                       std::string(16 * size, '0'));
  };
  for (const char* predicate :
       {"i IN value.b", "value.b <> value.m.c", "unchecked(value.b <> value.m.c)",
        "value.m.s CONTAINS 'ab'", "value.m.s =~ '.*b'", "value.b <= value.m.c < value.b",
        "CASE value.b WHEN value.m.c THEN false END", "nullIf(value.b, value.m.c) IS NOT NULL",
        "unchecked('b' < value.m.s < 'c')", "size(value.m.s) = i", "toFloatOrNull(value.m.s) = i",
        "has(value.m[value.m.s])", "isEmpty(toFloatList([value.m.s]))"}) {
    const std::string condition = fmt::format("any(i IN value.a WHERE {})", predicate);
    EXPECT_EQ(test_condition(condition, {{}, make_value(10)}), "skipped") << predicate;
    EXPECT_THAT(test_condition(condition, {{}, make_value(1000)}), HasSubstr("(100000) steps"))
        << predicate;
  }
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
  EXPECT_THAT(mapper->get_matched_entries(), testing::ElementsAre(1));
}

TEST_F(MessageMapperTest, SelectsEntriesBySeveralDiscriminators) {
  const auto mapper = *MessageMapper::compile_mapping(
      R"([{"when": "value.type = 'a'", "op": "noop"}, {"when": "value.type = '1'", "op": "noop"},
          {"when": "value.card.type = 'a'", "op": "noop"}])",
      catalog_);
  for (const auto& [value, expected] : std::vector<std::pair<const char*, const char*>>{
           {R"({"type": "a", "card": null})", "entries 0."},
           {R"({"type": "1", "card": {"type": "a"}})", "entries 1,2."},
           {R"({"type": 1})", "type error"},
           {R"({"type": "a", "card": {}})", "value.card.type is absent"},
           {R"({"type": null, "card": {"type": "b"}})", "entries ."}}) {
    const Result<EventBatch> batch = mapper->map_message({{}, value}, catalog_->schema);
    EXPECT_THAT(batch ? fmt::format("entries {}.", fmt::join(mapper->get_matched_entries(), ","))
                      : batch.get_error().message,
                HasSubstr(expected));
  }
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
