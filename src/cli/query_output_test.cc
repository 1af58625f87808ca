#include "cli/query_output.h"

#include <gmock/gmock.h>

#include "cli/statement_splitter.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;

const std::string kReply =
    R"({"columns": ["a", "b"], "rows": [["=1", -1], ["", null], ["東\u001b\"", [1, 2]]],
    "epoch": 7, "epoch_time": "2027-01-06T09:30:00.120Z", "age_ms": 31, "closed": false})";

TEST(QueryOutputTest, TableAlignsWideCharactersAndEscapesControlCharacters) {
  EXPECT_EQ(format_query_reply(kReply, OutputFormat::kTable),
            "a         | b\n"
            "----------+------\n"
            "=1        | -1\n"
            "          | null\n"
            "東\\u001b\" | [1,2]\n"
            "(3 rows; epoch 7 at 2027-01-06T09:30:00.120Z, age 31 ms, not closed)\n");
}

TEST(QueryOutputTest, TableEnclosesRightToLeftTextAndEscapesOverrides) {
  const std::string reply =
      R"({"columns": ["a", "b"], "rows": [["\u05d0", 1], ["\u202e1", ["\u0645", 1, 2]]],
      "epoch": 7, "epoch_time": "T", "age_ms": 1000000000000, "closed": true})";
  EXPECT_THAT(format_query_reply(reply, OutputFormat::kTable),
              testing::EndsWith(fmt::format("{0}\u05d0{0}       | 1\n"
                                            "\\u202e1 | {0}[\"\u0645{0}\",1,2]\n"
                                            "(2 rows; epoch 7 at T, age unknown)\n",
                                            "\xe2\x80\x8e")));
}

TEST(QueryOutputTest, CsvKeepsTextAsTextAndNullApartFromTheEmptyString) {
  EXPECT_EQ(format_query_reply(kReply, OutputFormat::kCsv),
            "a,b\n'=1,-1\n\"\",\n\"東\x1b\"\"\",\"[1,2]\"\n");
  EXPECT_THAT(format_query_reply(kReply, OutputFormat::kRawCsv),
              testing::StartsWith("a,b\n=1,-1\n"));
}

TEST(QueryOutputTest, CaretIsUnderTheColumn) {
  const Error error{ErrorCode::kInvalidQuery, "unknown variable", {{"line", 2}, {"column", 13}}};
  EXPECT_EQ(format_query_error(error, "WITH 1 AS a\r\nRETURN '東', b\n"),
            "unknown variable\n  RETURN '東', b\n               ^");
}

TEST(StatementSplitterTest, IgnoresSemicolonsInStringsNamesAndComments) {
  StatementSplitter splitter;
  EXPECT_THAT(splitter.add_line("// it's; a comment"), ElementsAre());
  EXPECT_FALSE(splitter.is_continuing());
  EXPECT_THAT(splitter.add_line(R"(RETURN 'a\';', `b;\` /* ;)"), ElementsAre());
  EXPECT_THAT(splitter.add_line("*/;; RETURN 2; RETURN 3"),
              ElementsAre("RETURN 'a\\';', `b;\\` /* ;\n*/", "RETURN 2"));
  EXPECT_EQ(splitter.take_remainder(), "RETURN 3");
}

}  // namespace
}  // namespace epochgraph
