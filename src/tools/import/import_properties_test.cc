// Seeded properties of edge ids and quoting: an import yields exactly its rows, or fails.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <random>

#include "io/temporary_directory.h"
#include "model/schema_json.h"
#include "tools/import/import_test_support.h"
#include "tools/import/repeated_hash_finder.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

std::vector<std::string> split_lines(const std::string& text) {
  return absl::StrSplit(text, '\n', absl::SkipEmpty());
}

class ImportPropertiesTest : public testing::Test {
 protected:
  ImportSource write_transfers(std::string_view name, std::string_view text,
                               const char* type = "SENT") const {
    return {directory_.write_file(name, text), type, "Card", "Card"};
  }
  std::string convert_files(const std::vector<ImportSource>& sources) const {
    return convert_to_events(sources, schema_, options_);
  }
  std::string choose_text(const std::vector<std::string>& texts) {
    return texts[random_() % texts.size()];
  }

  const Schema schema_ = *parse_schema_json(R"({
      "nodes": {"Card": {"id": "string", "props": {"name": "string", "note": "string"}}},
      "edges": {"SENT": {"endpoints": [["Card", "Card"]], "id": "int",
                         "props": {"at": "timestamp", "amount": "float"}},
                "PAID": {"endpoints": [["Card", "Card"]], "id": "string"}}})");
  const TemporaryDirectory directory_;
  CsvOptions options_;
  std::mt19937_64 random_{1};
};

// Stored graphs have these ids: XXH3-64 of "1:a1:b3:1.513:1799227800000-" and "1:a1:b2:r1", halved.
TEST_F(ImportPropertiesTest, DerivedIdsKeepTheirValues) {
  options_.id_columns = {{"", {"reference"}}, {"SENT", {"reference", "at", "amount"}}};
  EXPECT_THAT(
      convert_files({write_transfers(
                         "a.csv", "from,to,at,amount,reference\na,b,2027-01-06T09:30:00Z,1.50,\n"),
                     write_transfers("b.csv", "from,to,reference\na,b,r1\n", "PAID")}),
      testing::AllOf(HasSubstr(R"("id":8531810086337455651,)"),
                     HasSubstr(R"("id":"6065872574783489873")")));
}

TEST_F(ImportPropertiesTest, QuotesAroundAnEmptyCellDoNotChangeADerivedId) {
  options_.id_columns = {{"", {"batch", "reference"}}};
  const std::string expected =
      convert_files({write_transfers("a.csv", "from,to,batch,reference\na,b,7,\n")});
  ASSERT_THAT(expected, HasSubstr("upsert_edge"));
  EXPECT_EQ(convert_files({write_transfers("b.csv", "from,to,batch,reference\na,b,\"7\",\"\"\n")}),
            expected);
}

TEST_F(ImportPropertiesTest, SortedFileLosesNoRowAboveItsHeader) {
  EXPECT_THAT(convert_files({write_transfers("a.csv", "a,b,1,2027-01-06\nfrom,to,id,at\n")}),
              HasSubstr("--skip-titles"));
  const Schema schema = *parse_schema_json(
      R"({"nodes": {"Account": {"id": "int", "props": {"name": "string"}}}, "edges": {}})");
  const auto convert_accounts = [&](std::string_view text) {
    return convert_to_events({{directory_.write_file("b.csv", text), "Account"}}, schema, options_);
  };
  EXPECT_THAT(convert_accounts("1,\nid,name\n"), HasSubstr("--skip-titles"));
  EXPECT_THAT(convert_accounts("Exported,May\nid,name\n1,\n"), HasSubstr("upsert_node"));
}

TEST_F(ImportPropertiesTest, RowsHaveEqualIdsExactlyIfTheirKeysAreEqual) {
  using Key = std::tuple<std::string, std::string, std::size_t, std::size_t>;
  const std::vector<std::vector<std::string>> amount_spellings{
      {"0", "-0.0", "0e3"}, {"1.5", "+1.50"}, {"", "NULL"}};
  const std::vector<std::vector<std::string>> time_spellings{
      {"2027-01-06T09:30:00Z", "2027-01-06 10:30:00+01", "1799227800000"},
      {"2027-01-06T09:30:00.001Z"}};
  std::map<Key, std::int64_t> ids_by_key;
  std::map<std::int64_t, Key> keys_by_id;
  int refusal_count = 0;
  for (int iteration = 0; iteration < 200; ++iteration) {
    std::vector<std::string> columns{"at", "amount", "reference"};
    std::ranges::shuffle(columns, random_);
    options_.id_columns = {{"", columns}};
    columns.insert(columns.end(), {"from", "to"});
    std::vector<ImportSource> sources;
    std::vector<Key> keys;
    std::map<Key, std::string> first_rows;
    std::string expected_error;
    for (const char* name : {"a.csv", "b.csv"}) {
      std::ranges::shuffle(columns, random_);
      std::string text = fmt::format("{}\n", fmt::join(columns, ","));
      for (int line = 2; line < 5; ++line) {
        const Key key{choose_text({"a", "a1"}), choose_text({"", "1", "11", "1:1"}), random_() % 3,
                      random_() % 2};
        const auto& [to_id, reference, amount_index, time_index] = key;
        const std::map<std::string, std::string> cells{
            {"from", "a"},
            {"to", to_id},
            {"reference", reference},
            {"amount", choose_text(amount_spellings[amount_index])},
            {"at", choose_text(time_spellings[time_index])}};
        for (const std::string& column : columns) text += cells.at(column) + ",";
        text.back() = '\n';
        keys.push_back(key);
        const auto [entry, is_new] =
            first_rows.emplace(key, fmt::format("line {} of .*{}", line, name));
        if (!is_new && expected_error.empty())
          expected_error = fmt::format("{}: line {}: .* {}", name, line, entry->second);
      }
      sources.push_back(write_transfers(name, text));
    }
    const std::string result = convert_files(sources);
    if (!expected_error.empty()) {
      ASSERT_THAT(result, ContainsRegex(expected_error));
      ++refusal_count;
      continue;
    }
    const std::vector<std::string> events = split_lines(result);
    ASSERT_EQ(events.size(), keys.size()) << result;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const std::int64_t id = JsonDocument(events[index])["id"].get_int64();
      ASSERT_EQ(ids_by_key.emplace(keys[index], id).first->second, id);
      ASSERT_EQ(keys_by_id.emplace(id, keys[index]).first->second, keys[index]);
    }
  }
  EXPECT_GT(refusal_count, 20);
  EXPECT_EQ(ids_by_key.size(), 48);
}

TEST_F(ImportPropertiesTest, DuplicateKeysAreFoundAcrossBlocksButNotAcrossTypes) {
  options_.id_columns = {{"", {"reference"}}};
  std::string text = "from,to,reference\n";
  for (int index = 0; index < 3000; ++index) text += fmt::format("a,b,{:01000}\n", index);
  const ImportSource source = write_transfers("a.csv", text);
  EXPECT_EQ(split_lines(convert_files({source, write_transfers("b.csv", text, "PAID")})).size(),
            6000);
  EXPECT_THAT(convert_files({source, source}), ContainsRegex("line 2: .* line 2 of"));
  EXPECT_THAT(convert_files({write_transfers("a.csv", text + fmt::format("a,b,{:01000}\n", 1500))}),
              ContainsRegex("line 3002: .* line 1502 of"));
}

TEST_F(ImportPropertiesTest, IdFromRefusesMissingKeysAndUnusedOptions) {
  options_.id_columns = {{"", {"reference"}}};
  for (const auto& [text, expected_error] : std::map<std::string, std::string>{
           {"from,to,reference\na,b,\n", "line 2, column 3 .* are empty"},
           {"from,to,reference\na,b,NULL\n", "missing id"},
           {"from,to,reference\na,b,4.1E+15\n", "converted to a float"},
           {"from,to,amount\na,b,1\n", "lacks the column \"reference\""},
           {"from,to,Reference,REFERENCE\na,b,1,2\n", "also matches column 3"},
           {"from,to,id\na,b,1\n", "applies to no file"}}) {
    EXPECT_THAT(convert_files({write_transfers("a.csv", text)}), ContainsRegex(expected_error));
  }
}

TEST_F(ImportPropertiesTest, RepeatedHashesAreFoundAcrossChunks) {
  std::vector<std::uint64_t> hashes(100'000);
  // These use two buckets.
  for (std::uint64_t& hash : hashes) hash = random_() | 0xfe;
  const std::vector<std::uint64_t> expected{hashes.front(), hashes[50'000], hashes.back()};
  RepeatedHashFinder finder;
  finder.add_hashes(hashes);
  EXPECT_THAT(finder.find_repeated_hashes(3), testing::IsEmpty());
  finder.add_hashes(expected);
  EXPECT_THAT(finder.find_repeated_hashes(3), testing::UnorderedElementsAreArray(expected));
}

enum class QuotingStyle : std::uint8_t { kNever, kWhereNeeded, kAllText, kAllCells };
using OptionalText = std::optional<std::string>;

// Null is written as NA.
std::string format_cell(const OptionalText& value, QuotingStyle style) {
  std::string text = value.value_or("NA");
  const bool needs_quotes =
      text.empty() || text == "NA" || text.find_first_of(",;\t\"\r\n") != text.npos;
  const bool is_quoted = style == QuotingStyle::kAllCells ||
                         (value && (style == QuotingStyle::kAllText ||
                                    (style == QuotingStyle::kWhereNeeded && needs_quotes)));
  return is_quoted ? '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"' : text;
}

std::vector<OptionalText> parse_property_values(const std::string& events) {
  std::vector<OptionalText> values;
  for (const std::string& line : split_lines(events)) {
    const JsonDocument event(line);
    for (const char* name : {"name", "note"}) {
      const auto value = event["props"][name];
      values.push_back(value.is_null() ? OptionalText() : OptionalText(get_text(value)));
    }
  }
  return values;
}

TEST_F(ImportPropertiesTest, EveryQuotingStyleIsReadExactlyOrRefused) {
  int refusal_count = 0;
  constexpr int kIterationCount = 600;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const auto style = static_cast<QuotingStyle>(iteration % 4);
    // Only values that the style can represent.
    std::vector<OptionalText> choices{std::nullopt, "x", "ID", "name", "\"Big Al", " 15\"", "NULL"};
    if (style != QuotingStyle::kNever)
      choices.insert(choices.end(), {"", "a,b;c\td", "Main St\nTown, NY", "x\r\nb,y,z"});
    if (style == QuotingStyle::kWhereNeeded || style == QuotingStyle::kAllText)
      choices.emplace_back("NA");
    const std::string delimiter = choose_text({",", ";", "\t"});
    const std::string line_end = choose_text({"\n", "\r\n", "\r"});
    std::string text;
    const auto append_row = [&](const OptionalText& name, const std::string& id,
                                const OptionalText& note) {
      text += fmt::format("{1}{0}{2}{0}{3}{4}", delimiter, format_cell(name, style),
                          format_cell(id, style), format_cell(note, style), line_end);
    };
    append_row("name", "id", "note");
    std::vector<OptionalText> expected(2 * (1 + random_() % 3));
    for (OptionalText& value : expected) value = choices[random_() % choices.size()];
    for (std::size_t index = 0; index < expected.size(); index += 2)
      append_row(expected[index], std::to_string(index), expected[index + 1]);
    SCOPED_TRACE(text);
    const ImportSource source{directory_.write_file("a.csv", text), "Card"};

    options_ = {.value_format = {.null_texts = {"NA"}}};
    const std::string default_result = convert_files({source});
    options_.has_quoting = options_.is_quoting_confirmed = style != QuotingStyle::kNever;
    options_.quoted_null =
        style == QuotingStyle::kAllCells ? QuotedNullPolicy::kNull : QuotedNullPolicy::kText;
    const std::string events = convert_files({source});
    ASSERT_THAT(events, testing::StartsWith("{"));
    ASSERT_EQ(parse_property_values(events), expected);
    if (default_result == events) continue;
    ASSERT_THAT(default_result, ContainsRegex("a.csv: line [0-9]+, column"));
    ++refusal_count;
  }
  EXPECT_GT(refusal_count, 100);
  EXPECT_LT(refusal_count, kIterationCount - 100);
}

}  // namespace
}  // namespace epochgraph
