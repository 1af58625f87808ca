#include <map>
#include <random>

#include "kafka/mapping/mapping_test_fixture.h"

namespace epochgraph {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

const SourceMessage kMessage{R"({"a": null})", R"({"a": null, "b": {}, "c": "x", "n": 5, "e": [],
    "items": [{"rank": 1}, {"rank": 2, "primary": true, "risk": null}]})"};

TEST_F(MessageMapperTest, ReadingAnAbsentFieldFails) {
  for (const char* expression : {"value.x",
                                 "value['x']",
                                 "value[value.c]",
                                 "value.b.x",
                                 "value.x.y",
                                 "key.c",
                                 "coalesce(value.x, 'd')",
                                 "coalesce(value.a, value.x)",
                                 "toString(value.x IS NULL)",
                                 "value.items[0].risk",
                                 "head(value.items).risk",
                                 "value {.x}.x",
                                 "{a: 1, b: value.x}.a",
                                 "last([i IN value.items | i.risk])",
                                 "optional(value.b).x",
                                 "timestamp.year",
                                 "toString(has(value.b[value.x]))",
                                 "toString(unchecked(value.x = 1))",
                                 "toString(value.a = 1 AND value.x)",
                                 "toString(any(i IN value.items WHERE i.primary))"}) {
    EXPECT_THAT(evaluate_text(expression, kMessage),
                AllOf(StartsWith("invalid: mapping[0].props.email"), HasSubstr("is absent")))
        << expression;
  }
  EXPECT_THAT(evaluate_text("value.items[0].a.b", kMessage),
              HasSubstr("the field value.items[0].a is absent; if it is optional, use has()"));
  EXPECT_THAT(map_message(R"({"op":"noop"}, {"op":"noop","when":"value.flag"})", kMessage),
              StartsWith("invalid: mapping[1].when"));
}

TEST_F(MessageMapperTest, FieldsOfATombstoneAreAbsent) {
  for (const char* expression : {"value.a", "value['a']", "value {.a}.a", "key.a"})
    EXPECT_THAT(evaluate_text(expression), HasSubstr("because the message has no")) << expression;
  EXPECT_EQ(test_condition("has(value.a) OR optional(value.a.b) IS NOT NULL", {}), "skipped");
  EXPECT_EQ(test_condition("value IS NULL OR value.op = 'd'", {}), "matched");
}

TEST_F(MessageMapperTest, FieldsOfAForwardedTombstoneAreAbsent) {
  for (const char* expression :
       {"coalesce(optional(value.payload), value).a", "[v IN [value] | v.a][0]", "{v: value}.v.a",
        "(CASE WHEN has(value.payload) THEN value.payload ELSE value END).a", "value {.*}.a",
        "properties(value)['a']", "[value][0].a"}) {
    EXPECT_THAT(evaluate_text(expression), HasSubstr("is absent")) << expression;
    EXPECT_EQ(evaluate_text(expression, kMessage), "null") << expression;
  }
  EXPECT_EQ(test_condition("has(coalesce(optional(value.payload), value).a)", {}), "skipped");
  EXPECT_EQ(evaluate_text("head(key.e).a", {R"({"e": []})", {}}), "null");
  options_.is_legacy = true;
  EXPECT_EQ(evaluate_text("coalesce(value.payload, value).a"), "omitted");
  EXPECT_EQ(evaluate_text("properties(value).a"), "omitted");
}

TEST_F(MessageMapperTest, ComputedRegularExpressionCostsStepsEvenIfCached) {
  const SourceMessage message{{}, R"({"small": "b.*", "large": "b{1000}"})"};
  for (const char* function : {"", "unchecked"}) {
    const auto match_repeatedly = [&](std::string_view pattern) {
      return test_condition(
          fmt::format("any(i IN range(1, 200) WHERE {}(toString(i) =~ {}))", function, pattern),
          message);
    };
    EXPECT_THAT(match_repeatedly("value.large"), HasSubstr("limits of a mapping"));
    EXPECT_EQ(match_repeatedly("value.small"), "skipped");
    EXPECT_EQ(match_repeatedly("'b{1000}'"), "skipped");
  }
}

TEST_F(MessageMapperTest, EveryNullRemovesAProperty) {
  for (const char* expression :
       {"value.a", "value.a.x.y", "key.a", "null", "value.e[0]", "value.e[0].x", "head(value.e)",
        "{y: 'z'}[value.c]", "coalesce(optional(value.x), null)", "nullIf(value.c, 'x')",
        "toString(toIntegerOrNull(value.c))", "CASE WHEN value.c = 'y' THEN value.x END",
        "[i IN value.items WHERE optional(i.primary)][0].risk"})
    EXPECT_EQ(evaluate_text(expression, kMessage), "null") << expression;
}

TEST_F(MessageMapperTest, HasAndOptionalTakeOnlyAPath) {
  for (const char* path : {"value.a", "value.a.x", "value.b", "value.items[-1].risk", "key['a']"})
    EXPECT_EQ(test_condition(fmt::format("has({})", path), kMessage), "matched") << path;
  for (const char* path :
       {"value.x", "value.x.y", "value.b.x", "value.items[0].risk", "value.e[0]"}) {
    EXPECT_EQ(test_condition(fmt::format("NOT HAS({0}) AND optional({0}) IS NULL", path), kMessage),
              "matched")
        << path;
  }
  for (const char* function : {"has", "optional"}) {
    for (const char* argument : {"value.a + 1", "toLower(value.c)", "1", "value", "", "key.a, 1"}) {
      EXPECT_THAT(test_condition(fmt::format("{}({})", function, argument), kMessage),
                  StartsWith("refused"))
          << argument;
    }
    EXPECT_THAT(test_condition(fmt::format("{}(value.c.x)", function), kMessage),
                HasSubstr("type error"));
  }
}

TEST_F(MessageMapperTest, PartialUpdateIsExplicit) {
  const std::string entry = R"({"op":"upsert_node","label":"Account","id":1,"props":)";
  const std::string mapping = entry + R"j({"email": {"when": "has(value.e)", "value": "value.e"},
      "flagged_at": {"when": "has(value.at)", "value": "value.at"}}})j";
  EXPECT_EQ(map_message(mapping, {{}, R"({"at": 0})"}), entry + R"({"flagged_at":0}})");
  EXPECT_EQ(map_message(mapping, {{}, R"({"e": null})"}), entry + R"({"email":null}})");
  EXPECT_EQ(map_message(mapping, {"1"}), entry + "{}}");
  for (const auto& [property, cause] : std::vector<std::pair<const char*, const char*>>{
           {R"j("optional(value.e)")j", "would remove the stored value"},
           {R"j({"when": true, "value": "(optional(value.e))"})j", "would remove the stored value"},
           {R"({"when": true})", R"(lacks the field "value")"},
           {R"({"value": "key"})", R"(lacks the field "when")"},
           {R"({"when": 1, "value": "key"})", "expected BOOLEAN"},
           {R"({"if": true})", "unknown field"}}) {
    EXPECT_THAT(map_message(fmt::format(R"({}{{"email":{}}}}})", entry, property)),
                AllOf(StartsWith("refused: mapping[0].props.email"), HasSubstr(cause)));
  }
}

TEST_F(MessageMapperTest, FailedConversionOrComparisonFailsAtOnce) {
  for (const char* operand :
       {"toInteger(value.c)", "toFloat(value.c)", "toBoolean(value.c)", "toIntegerList([value.c])",
        "toStringList([value.b])", "coalesce(toInteger(value.c), 1)"}) {
    EXPECT_THAT(test_condition(fmt::format("{} IS NULL AND false", operand), kMessage),
                HasSubstr("OrNull() gives null"))
        << operand;
  }
  EXPECT_EQ(test_condition("toIntegerList([value.a, '7'])[1] = 7", kMessage), "matched");
  for (const char* comparison :
       {"value.c > 100", "value.n = 'N/A'", "value.n <> 'N/A'", "value.c IN [5]", "1 < value.c < 9",
        "1 < value.c + '' < 9", "value.n STARTS WITH '5'", "CASE value.n WHEN 'a' THEN true END",
        "any(i IN value.items WHERE i.rank = '1')"}) {
    EXPECT_THAT(test_condition(fmt::format("{} OR true", comparison), kMessage),
                HasSubstr("type error"))
        << comparison;
    EXPECT_EQ(test_condition(fmt::format("value.n = 5 OR {}", comparison), kMessage), "matched");
    EXPECT_EQ(test_condition(fmt::format("unchecked({}) OR true", comparison), kMessage),
              "matched");
  }
}

TEST_F(MessageMapperTest, NumberInAnotherTimeUnitFails) {
  const auto map_time = [&](std::string_view expression, std::int64_t number) {
    return map_message(fmt::format(R"({{"op":"upsert_node","label":"Account","id":1,)"
                                   R"("props":{{"flagged_at":"{}"}}}})",
                                   expression),
                       {{}, std::to_string(number)});
  };
  constexpr std::int64_t kDays = 20'820;
  constexpr std::int64_t kSeconds = kDays * 86'400;
  for (const auto& [expression, expected_number] : std::map<std::string, std::int64_t>{
           {"value", kSeconds * 1000},
           {"value / 1000", kSeconds * 1'000'000},
           {"datetime.fromEpochMillis(value)", kSeconds * 1000},
           {"datetime.fromEpochMillis(value / 1000)", kSeconds * 1'000'000},
           {"datetime.fromEpoch(value, 0)", kSeconds},
           {"datetime({epochSeconds: value})", kSeconds},
           {"toString(datetime({epochMillis: value, timezone: 'UTC'}))", kSeconds * 1000}}) {
    for (const std::int64_t number :
         {kDays, kSeconds, kSeconds * 1000, kSeconds * 1'000'000, kSeconds * 1'000'000'000}) {
      EXPECT_THAT(map_time(expression, number),
                  StartsWith(number == expected_number ? "{" : "invalid"))
          << expression << " of " << number;
    }
  }
  EXPECT_THAT(map_time("value", 20'270'106'093'000), HasSubstr("another unit"));
  EXPECT_THAT(map_time("datetime('1970-01-01T00:00Z') + duration({days: value})", 31),
              HasSubstr("1970-02-01T00:00:00.000Z"));
}

// Generates an integer expression together with the value that the manual's rules give it.
class ExpressionModel {
 public:
  struct Sample {
    std::string text;
    std::optional<int> value;  // A condition is 0 or 1.
    bool fails = false;
  };

  explicit ExpressionModel(std::uint32_t seed) : random_(seed) {
    for (const std::string parent : {"", "p", "q"}) {
      const Sample object = parent.empty() ? Sample{"", 0} : generate_field("");
      std::vector<std::string> members;
      for (const char* name : {"a", "b", "c"}) {
        const std::string path =
            fmt::format("value.{}{}{}", parent, parent.empty() ? "" : ".", name);
        const Sample& field = fields_.emplace_back(object.value ? generate_field(path)
                                                                : Sample{path, {}, object.fails});
        if (field.fails) continue;
        (parent.empty() ? members_ : members)
            .push_back(fmt::format(R"("{}":{})", name,
                                   field.value ? std::to_string(*field.value) : "null"));
      }
      if (parent.empty() || object.fails) continue;
      members_.push_back(object.value
                             ? fmt::format(R"("{}":{{{}}})", parent, fmt::join(members, ","))
                             : fmt::format(R"("{}":null)", parent));
    }
  }

  std::string format_message() const { return fmt::format("{{{}}}", fmt::join(members_, ",")); }

  Sample generate_number(int depth) {
    const std::size_t kind = random_() % (depth == 0 ? 3 : 8);
    const Sample& field = fields_[random_() % fields_.size()];
    if (kind == 0) return {"1", 1};
    if (kind == 1) return field;
    if (kind == 2) return {fmt::format("optional({})", field.text), field.value};
    const Sample left = generate_number(depth - 1);
    const Sample right = generate_number(depth - 1);
    if (kind == 3)
      return rename_sample(left.fails || left.value ? left : right, "coalesce({}, {})", left,
                           right);
    Sample result{"", right.value, left.fails || right.fails};
    if (kind == 4)
      return rename_sample(result, "[i IN [{{v: {}}}, {{v: {}}}] | i.v][1]", left, right);
    result.value =
        left.value && right.value ? std::optional(*left.value + *right.value) : std::nullopt;
    if (kind == 5) return rename_sample(result, "({} + toInteger({}))", left, right);
    const Sample test = generate_condition(depth - 1);
    result = test.value == 1 ? left : right;
    result.fails |= test.fails;
    return rename_sample(result, "CASE WHEN {} THEN {} ELSE {} END", test, left, right);
  }

  Sample generate_condition(int depth) {
    const std::size_t kind = random_() % (depth == 0 ? 4 : 7);
    const Sample& field = fields_[random_() % fields_.size()];
    if (kind == 0) return {fmt::format("has({})", field.text), field.fails ? 0 : 1};
    if (kind < 4) {
      const auto [text, value, fails] = generate_number(depth);
      if (kind == 1) return {text + " IS NULL", value ? 0 : 1, fails};
      if (kind == 2) return {field.text + " = 'text'", {}, field.fails || field.value};
      return {text + " > 1", value ? std::optional<int>(*value > 1) : std::nullopt, fails};
    }
    const Sample left = generate_condition(depth - 1);
    const Sample right = generate_condition(depth - 1);
    const int deciding_value = kind == 4 ? 0 : 1;
    Sample result = left.fails || left.value == deciding_value ? left : right;
    if (!left.value && result.value != deciding_value) result.value.reset();
    return rename_sample(result, kind == 4 ? "({} AND {})" : "({} OR {})", left, right);
  }

 private:
  template <typename... Operands>
  static Sample rename_sample(const Sample& sample, const char* format,
                              const Operands&... operands) {
    return {fmt::format(fmt::runtime(format), operands.text...), sample.value, sample.fails};
  }

  Sample generate_field(const std::string& path) {
    const int kind = static_cast<int>(random_() % 6);
    return {path, kind < 4 ? std::optional(kind) : std::nullopt, kind == 5};
  }

  std::mt19937 random_;
  std::vector<Sample> fields_;
  std::vector<std::string> members_;
};

TEST_F(MessageMapperTest, RandomPartialUpdatesFollowTheModel) {
  const std::string entry = R"({"op":"upsert_node","label":"Account","id":1,"props":)";
  std::map<std::string, int> outcome_counts;
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    ExpressionModel model(seed);
    const auto condition = model.generate_condition(1);
    const auto number = model.generate_number(3);
    const std::string mapping =
        fmt::format(R"j({}{{"email":{{"when":"{}","value":"toString({})"}}}}}})j", entry,
                    condition.text, number.text);
    const std::string message = model.format_message();
    std::string expected =
        number.value ? fmt::format(R"({{"email":"{}"}}}})", *number.value) : R"({"email":null}})";
    if (condition.value != 1) expected = "{}}";
    const bool fails = condition.fails || (condition.value == 1 && number.fails);
    ++outcome_counts[fails ? "invalid" : expected];
    ASSERT_THAT(map_message(mapping, {{}, message}),
                StartsWith(fails ? "invalid" : entry + expected))
        << "seed " << seed << ": " << mapping << " of " << message;
  }
  for (const char* outcome : {"invalid", "{}}", R"({"email":null}})", R"({"email":"1"}})"})
    EXPECT_GT(outcome_counts[outcome], 50) << outcome;
}

TEST_F(MessageMapperTest, AuthorizationExampleFailsForEachRenamedRequiredField) {
  simdjson::dom::parser parser;
  const std::string mapping =
      simdjson::minify(parser.parse(read_example("authorizations.json"))["mapping"]);
  const std::string lines = read_example("authorizations.jsonl");
  const std::string original =
      simdjson::minify(parser.parse(lines.substr(0, lines.find('\n')))["value"]);
  for (const std::string name : {"type", "payment_id", "created_at", "amount_minor",
                                 "response_code", "merchant_id", "card", "token"}) {
    std::string value = original;
    value.insert(value.find('"' + name + '"') + 1, "renamed_");
    EXPECT_THAT(map_message(mapping.substr(1, mapping.size() - 2), {{}, value, 1500}),
                HasSubstr(name + " is absent"));
  }
}

}  // namespace
}  // namespace epochgraph
