#include "kafka/mapping/mapping_migration.h"

#include <absl/strings/str_replace.h>

#include "kafka/mapping/mapping_test_fixture.h"
#include "kafka/state/source_backup.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

class MappingMigrationTest : public MessageMapperTest {
 protected:
  MappingMigrationTest() { options_.is_legacy = true; }
};

TEST_F(MappingMigrationTest, OrdinaryMappingStaysReadable) {
  EXPECT_EQ(*migrate_mapping(R"j([{"when": "value.type = 'a'", "op": "upsert_edge",
      "from": {"label": "Card", "id": "toLower(value.card.token)"}, "props": {"a": "value.a.b",
      "b": "value.b * 2", "c": "coalesce(value.c, timestamp)", "d": "coalesce(value.d, 0)", "e": 1}}])j"),
            R"j([{"when":"optional(value.type) = 'a'","op":"upsert_edge",)j"
            R"j("from":{"label":"Card","id":"toLower(value.card.token)"},"props":{)j"
            R"j("a":{"when":"has(value.a.b)","value":"value.a.b"},)j"
            R"j("b":{"when":"has(value.b)","value":"value.b * 2"},)j"
            R"j("c":{"when":"has(value.c) OR timestamp IS NOT NULL",)j"
            R"j("value":"coalesce(optional(value.c), timestamp)"},)j"
            R"j("d":"coalesce(optional(value.d), 0)","e":1}}])j");
}

TEST_F(MappingMigrationTest, PreservesLiteralsNamesAndPrecedence) {
  const SourceMessage message{{}, R"({"a b": 2, "end": 3, "l": [1, 2, 3], "`": "q"})"};
  for (const char* expression :
       {"value.`a b` - (value.end - 1)", "(value.end + 1) * -2", "-(value.end ^ 2)", "2 ^ (3 ^ 2)",
        "1e20 + 1.0 + .5e-7", "0x10 / 3", "-9223372036854775808",
        R"('it\\'s \\\\ \\n' || value.````)", "NOT (true AND false) XOR (false OR true)",
        "(1 < 2) = (2 < 1)", "(NOT true) IS NULL",
        "[`not` IN value.l[1..] | [(`not` IN [2])]][0][0]", "size(value.l[..2])",
        "size(keys(value {.*, z: 1}))", "value.end // Comment"}) {
    const std::string text = fmt::format("toString({}\\n)", expression);
    options_.is_legacy = false;
    const std::string expected = evaluate_text(text, message);
    ASSERT_TRUE(expected.starts_with('"')) << expected;
    options_.is_legacy = true;
    EXPECT_EQ(evaluate_text(text, message), expected) << expression;
  }
}

TEST_F(MappingMigrationTest, RefusesWhatTheLegacyLanguageLacks) {
  for (const char* field :
       {R"j("when": "HAS(value.a)")j", R"j("when": "NOT optional(value.a)")j",
        R"("when": "CASE value.a WHEN 1, 2 THEN true END")",
        R"("when": "CASE value.a.b WHEN > 1 THEN true END")",
        R"("when": "trim(LEADING '0' FROM key) = '1'")", R"("when": "value IS Card")",
        R"j("when": "'a' IN split(key, [',', ';'])")j", R"j("when": "isEmpty(ALL key)")j",
        R"("props": {"email": {"when": true, "value": "key"}})", R"("if_exists": true)"}) {
    EXPECT_THAT(
        map_message(fmt::format(R"({{"op":"upsert_node","label":"Account","id":1,{}}})", field)),
        HasSubstr("needs cluster version 4"));
  }
}

TEST_F(MappingMigrationTest, KeepsChecksThatAlwaysApplied) {
  const SourceMessage message{{}, R"({"type": "a", "amount": "1,5"})"};
  EXPECT_THAT(test_condition("value.type = 'a' AND value.amount > 1", message),
              HasSubstr("type error"));
  EXPECT_THAT(evaluate_text("toString(toFloat(value.amount))", message), HasSubstr("conversion"));
  EXPECT_THAT(map_message(R"({"op":"delete_node","label":"Card","id":"value.card"})", message),
              HasSubstr("value.card is absent"));
}

TEST_F(MappingMigrationTest, MessageThatLacksATestedFieldMustMatchAnEntry) {
  const SourceMessage renamed{{}, R"({"kind": "a", "note": null})"};
  EXPECT_THAT(test_condition("value.type = 'a'", renamed), HasSubstr("no entry matches"));
  for (const char* condition :
       {"value.type IS NOT NULL AND value.type = 'a'", "value.note = 'a'", "value.kind = 'b'"})
    EXPECT_EQ(test_condition(condition, renamed), "skipped") << condition;
  EXPECT_EQ(test_condition("value.type = 'a'", {}), "skipped");
  constexpr const char* kQuantifier = "any(item IN value WHERE item.a > 1)";
  EXPECT_THAT(test_condition(kQuantifier, {{}, R"([{"b": 2}])"}), HasSubstr("no entry matches"));
  EXPECT_EQ(test_condition(kQuantifier, {{}, R"([{"b": 2}, {"a": 1}])"}), "skipped");
  EXPECT_EQ(map_message(R"({"op":"noop","when":"value.type = 'a'"},{"op":"noop"})", renamed),
            R"({"op":"noop"})");
}

TEST_F(MappingMigrationTest, ExplicitNullBesideAnAbsentFieldRemovesItsProperty) {
  constexpr const char* kLookup = "{a: 'x', b: value.b}[value.kind]";
  EXPECT_EQ(evaluate_text(kLookup, {{}, R"({"kind": null})"}), "null");
  for (const char* value : {R"({"kind": "b"})", R"({"b": "y"})"})
    EXPECT_EQ(evaluate_text(kLookup, {{}, value}), "omitted") << value;
  constexpr const char* kQuantifier = "toString(any(item IN value WHERE item.a > 1))";
  for (const char* value : {R"([{"b": 1}, {"a": null}])", R"([{"b": 1}, {"a": 1}])"})
    EXPECT_EQ(evaluate_text(kQuantifier, {{}, value}), "null") << value;
  for (const char* value : {R"([{"b": 1}])", R"([{"b": 1}, null])"})
    EXPECT_EQ(evaluate_text(kQuantifier, {{}, value}), "omitted") << value;
}

TEST_F(MappingMigrationTest, QuantifierOverALongListStaysWithinTheStepLimit) {
  std::string value = "[";
  for (int index = 0; index < 10'000; ++index) value += R"({"b": 1},)";
  value += R"({"a": 1}])";
  EXPECT_EQ(evaluate_text("toString(any(item IN value WHERE item.a > 1))", {{}, value}), "null");
  EXPECT_EQ(test_condition("any(item IN value WHERE item.a > 1)", {{}, value}), "skipped");
}

TEST_F(MappingMigrationTest, CompoundConditionOverALongListStaysWithinTheStepLimit) {
  std::string elements;
  for (int index = 0; index < 5000; ++index) elements += R"({"b": 1},)";
  const std::string with_field = '[' + elements + R"({"a": 0}])";
  const std::string without_field = '[' + elements + "{}]";
  for (const char* condition :
       {"any(i IN value WHERE i.a > 1 AND i.b = 1)", "any(i IN value WHERE coalesce(i.a, i.c) > 1)",
        "2 IN [i IN value | i.a]", "head([i IN value | i.a]) > 1",
        "size([i IN value WHERE i.a > 1]) > 0", "any(x IN [1] WHERE any(i IN value WHERE i.a > x))",
        "any(i IN value WHERE any(x IN [1, 2] WHERE i.a > x))"}) {
    EXPECT_EQ(test_condition(condition, {{}, with_field}), "skipped") << condition;
    EXPECT_THAT(test_condition(condition, {{}, without_field}), HasSubstr("no entry matches"))
        << condition;
  }
}

TEST_F(MappingMigrationTest, SearchForAFieldIgnoresGuardedElements) {
  constexpr const char* kCondition = "any(i IN value WHERE i <> 'N/A' AND i.a > 1)";
  for (const char* value : {R"(["N/A", null])", R"(["N/A", {"b": 1}, {"a": 0}])"})
    EXPECT_EQ(test_condition(kCondition, {{}, value}), "skipped") << value;
  EXPECT_THAT(test_condition(kCondition, {{}, R"(["N/A", {"b": 1}])"}),
              HasSubstr("no entry matches"));
  EXPECT_EQ(test_condition("any(i IN value WHERE any(k IN ['a'] WHERE i[k] > 1))",
                           {{}, R"([{"b": 1}, {"a": 0}])"}),
            "skipped");
}

TEST_F(MappingMigrationTest, RenamedFieldOfListElementsMustMatchAnEntry) {
  for (const char* condition :
       {"head([i IN value | i.a]) > 1", "reduce(s = 0, i IN value | s + i.a) > 1",
        "size(value) > 0 AND size([i IN value WHERE i.a > 1]) > 0"}) {
    EXPECT_THAT(test_condition(condition, {{}, R"([{"b": 2}])"}), HasSubstr("no entry matches"))
        << condition;
    for (const char* value : {"[]", R"([{"a": 0}])", R"([{"b": 2}, {"a": null}])"})
      EXPECT_EQ(test_condition(condition, {{}, value}), "skipped") << condition << value;
  }
  // The second operand is false, or fails, although the condition does not evaluate it.
  for (const char* value : {R"({"l": [{}], "n": 0})", R"({"l": [{}], "n": "x"})"}) {
    EXPECT_EQ(test_condition("size([i IN value.l WHERE i.a]) > 0 AND value.n - 1 > 0", {{}, value}),
              "skipped");
  }
}

TEST_F(MappingMigrationTest, ChecksTheTimeUnitOnlyOfATtlProperty) {
  auto catalog = std::make_shared<Catalog>();
  catalog->schema = *parse_schema_json(R"({"nodes": {"A": {"id": "int"}}, "edges": {"E": {
      "endpoints": [["A", "A"]], "props": {"at": "timestamp", "born": "timestamp"},
      "ttl": {"property": "at", "duration": "P1D"}}}})");
  catalog_ = catalog;
  const auto map_value = [&](std::string_view value) {
    return map_message(R"({"op":"upsert_edge","type":"E","from":{"label":"A","id":1},
        "to":{"label":"A","id":2},"props":{"at":"value.at","born":"value.born"}})",
                       {{}, value});
  };
  EXPECT_THAT(map_value(R"({"at": null, "born": 86400000})"), HasSubstr(R"("born":86400000)"));
  EXPECT_THAT(map_value(R"({"at": 20820})"), HasSubstr("another unit"));
  EXPECT_THAT(map_value("{}"), HasSubstr("must carry its ttl property"));
}

TEST_F(MappingMigrationTest, DeeplyNestedExpressionHasABoundedTranslation) {
  std::string expression = "value.a.b";
  for (int depth = 0; depth < 60; ++depth)
    expression = fmt::format("coalesce({}, value.c.f{})", expression, depth);
  EXPECT_EQ(evaluate_text(expression, {{}, R"({"c": {"f7": "x"}})"}), R"("x")");
  EXPECT_EQ(evaluate_text(expression, {{}, "{}"}), "omitted");
}

TEST_F(MappingMigrationTest, BackupMigratesOnlyLegacyDefinitions) {
  const std::string prefix =
      R"({"brokers":"b:1","topic":"t","start":"earliest","on_invalid":"quarantine",)"
      R"("allow_compaction":true,"mapping":[{"op":"noop","when":)";
  const std::string saved = prefix + R"("value.on"}]})";
  const std::string migrated = prefix + R"j("optional(value.on)"}]})j";
  EXPECT_EQ(migrate_saved_definition("s", saved, {}), migrated);
  SourceDefinition definition = *parse_source_definition(saved);
  for (const bool is_legacy : {false, true}) {
    definition.is_legacy = is_legacy;
    EXPECT_EQ(migrate_saved_definition("s", saved,
                                       {{make_definition_key("s"), encode_definition(definition)}}),
              is_legacy ? migrated : saved);
  }
}

// scripts/record-legacy-mappings writes the file, with the binary of release 0.2.1.
TEST_F(MappingMigrationTest, GivesTheRecordedEventsOfTheLegacyLanguage) {
  std::ifstream file("tests/fixtures/legacy_mappings.jsonl");
  simdjson::dom::parser parser;
  std::string request;
  int compared_count = 0;
  int kept_count = 0;
  for (std::string line; std::getline(file, line);) {
    const simdjson::dom::element record = parser.parse(line);
    if (record["messages"].is_array()) {
      request = line;
      continue;
    }
    const std::string mapping = simdjson::minify(record["mapping"]);
    SCOPED_TRACE(mapping + "\n" + *migrate_mapping(mapping));
    const Result<std::string> reply = preview_mapping(request, mapping, options_, catalog_,
                                                      std::chrono::steady_clock::now() + 1h);
    ASSERT_TRUE(reply) << reply.get_error().message;
    simdjson::dom::parser reply_parser;
    const simdjson::dom::array results = reply_parser.parse(*reply)["results"];
    // Each outcome is a list of events and the indexes of the messages that gave it.
    for (const simdjson::dom::element outcome : record["outcomes"]) {
      const std::string expected = simdjson::minify(outcome.at(0));
      for (const std::uint64_t index : outcome.at(1)) {
        SCOPED_TRACE(fmt::format("message {}: {}", index, simdjson::minify(results.at(index))));
        ++compared_count;
        EXPECT_TRUE(results.at(index)["error"].is_null());
        const std::string actual = simdjson::minify(results.at(index)["events"]);
        if (actual == expected) continue;
        ++kept_count;
        EXPECT_EQ(actual, absl::StrReplaceAll(expected, {{R"({"email":null})", "{}"}}));
      }
    }
  }
  fmt::print("{} results, of which {} keep a removed value\n", compared_count, kept_count);
  EXPECT_GT(compared_count, 5000);
  EXPECT_LT(kept_count, compared_count / 100);
}

}  // namespace
}  // namespace epochgraph
