#include "tools/csv/csv_parser.h"

#include <gmock/gmock.h>

#include <random>

#include "tools/csv/csv_values.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;
using Records = std::vector<std::vector<std::string>>;

// Quoted cells are returned in angle brackets.
Result<Records> parse_records(std::string_view text, CsvDialect dialect = {}) {
  Records records;
  std::vector<CsvCell> cells;
  for (CsvParser parser(text, dialect); !parser.is_at_end();) {
    RETURN_IF_ERROR(parser.parse_record(cells));
    std::vector<std::string>& record = records.emplace_back();
    for (const CsvCell& cell : cells)
      record.push_back(cell.is_quoted ? fmt::format("<{}>", cell.text) : std::string(cell.text));
  }
  return records;
}

// The value's bits, "null", or the error's message.
std::string describe_value(std::string_view text, ScalarType type,
                           const CsvValueFormat& format = {}) {
  const Result<Scalar> value = parse_csv_value({text}, type, format);
  if (!value) return value.get_error().message;
  if (value->is_null()) return "null";
  if (type == ScalarType::kTimestamp) return format_timestamp(value->bits);
  return type == ScalarType::kFloat ? fmt::format("{}", value->get_float())
                                    : std::to_string(value->bits);
}

TEST(CsvParserTest, ParsesQuotesAndLineEndings) {
  EXPECT_EQ(*parse_records("a,\"b,\r\n\"\"c\"\"\",\r\n\"\",5\" disk, \"d\" \re"),
            (Records{{"a", "<b,\r\n\"c\">", ""}, {"<>", "5\" disk", "<d>"}, {"e"}}));
  EXPECT_THAT(parse_records("a,\"b\n").get_error().message, HasSubstr("never closed"));
  EXPECT_THAT(parse_records("\"a\"b\"\n").get_error().message,
              HasSubstr("follows the closing quote"));
  EXPECT_EQ(count_line_breaks("a\nb\r\nc\rd\r"), 4);
}

TEST(CsvParserTest, CuttingAtAnyPrefixPreservesTheRecords) {
  std::mt19937 random(1);
  int cut_count = 0;
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    std::string text(random() % 16, ' ');
    for (char& character : text) character = "a,,\"\" \n\r\\"[random() % 9];
    const CsvDialect dialect{',', iteration % 2 == 0};
    const Result<Records> expected = parse_records(text, dialect);
    const std::size_t size = find_last_record_end(text.substr(0, random() % 16), dialect);
    Result<Records> head = parse_records(text.substr(0, size), dialect);
    const Result<Records> tail = parse_records(text.substr(size), dialect);
    ASSERT_EQ(head && tail, expected.is_ok()) << text;
    if (!expected || size == 0) continue;
    head->insert(head->end(), tail->begin(), tail->end());
    ASSERT_EQ(*head, *expected) << text;
    ++cut_count;
  }
  EXPECT_GT(cut_count, 10'000);
}

TEST(CsvValuesTest, ReadsNumbersAndRefusesAmbiguousOnes) {
  for (const char* text : {"12", "+12", " 12 ", "012", "12.0", "12.00"})
    EXPECT_EQ(describe_value(text, ScalarType::kInt), "12");
  for (const char* text :
       {"12.000", "1,200", "1.2E+15", "12.5", "+-1", "0x10", "9007199254740993.0", "-"}) {
    EXPECT_THAT(describe_value(text, ScalarType::kInt), HasSubstr("is not an int")) << text;
  }
  EXPECT_THAT(describe_value("9223372036854775808", ScalarType::kInt), HasSubstr("64-bit"));
  EXPECT_EQ(describe_value("-1.5e3", ScalarType::kFloat), "-1500");
  EXPECT_THAT(describe_value("1,5", ScalarType::kFloat), HasSubstr("--decimal-comma"));
  EXPECT_EQ(describe_value("1,5", ScalarType::kFloat, {.has_decimal_comma = true}), "1.5");
  EXPECT_THAT(describe_value("1.500", ScalarType::kFloat, {.has_decimal_comma = true}),
              HasSubstr("has a dot"));
  for (const char* text : {"nan", "inf", "1e999"})
    EXPECT_THAT(describe_value(text, ScalarType::kFloat), HasSubstr("finite"));
  EXPECT_EQ(describe_value("1.0", ScalarType::kBool), "1");
  EXPECT_EQ(describe_value("\u22127.25", ScalarType::kFloat), "-7.25");
  EXPECT_THAT(describe_value("#N/A", ScalarType::kInt), HasSubstr("--null '#N/A'"));
  EXPECT_EQ(describe_value("TRUE", ScalarType::kBool), "1");
  EXPECT_EQ(describe_value("NULL", ScalarType::kBool), "null");
  EXPECT_EQ(parse_csv_value({"NULL"}, ScalarType::kString, {})->text, "NULL");
}

TEST(CsvValuesTest, ReadsTheTimestampsOfWarehouses) {
  for (const char* text :
       {"2027-01-06T09:30:00.120Z", "2027-01-06 09:30:00.12+00", "2027-01-06 09:30:00.120000 UTC",
        "2027-01-06 01:30:00.120 -0800", "2027/01/06 9:30:00.120 Z",
        "2027-01-06 10:30:00.12 +01:00", "2027-01-06 09:30:00.12 +0000 UTC", "1799227800120"}) {
    EXPECT_EQ(describe_value(text, ScalarType::kTimestamp), "2027-01-06T09:30:00.120Z") << text;
  }
  EXPECT_THAT(describe_value("2027-01-06 09:30:00", ScalarType::kTimestamp),
              HasSubstr("--timezone"));
  for (const char* text :
       {"01/06/2027 09:30", "1799227800", "2027-02-30T00:00:00Z", "2027-01-06 09:30:00 EST"}) {
    EXPECT_THAT(describe_value(text, ScalarType::kTimestamp), HasSubstr("--timestamp-format"))
        << text;
  }
}

}  // namespace
}  // namespace epochgraph
