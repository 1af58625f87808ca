#include "tools/import/import_files.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "io/temporary_directory.h"
#include "model/schema_json.h"
#include "tools/import/import_test_support.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

class ImportFilesTest : public testing::Test {
 protected:
  std::string convert_files(const std::vector<ImportSource>& sources) {
    return convert_to_events(sources, schema_, options_, &fingerprint_);
  }
  std::string convert_nodes(std::string_view text) {
    return convert_files({{directory_.write_file("a.csv", text), "Card"}});
  }
  std::string convert_edges(std::string_view text) {
    return convert_files({{directory_.write_file("e.csv", text), "LINK", "Card", "Card"}});
  }

  const Schema schema_ = *parse_schema_json(R"({
      "nodes": {"Card": {"id": "string", "props": {"full_name": "string", "limit": "int"}},
                "Device": {"id": "string"},
                "User": {"id": "int", "props": {"version": "int", "email": "string"},
                         "merge": {"email": {"latest_by": "version"}}}},
      "edges": {"LINK": {"endpoints": [["Card", "Card"]]},
                "SENT": {"endpoints": [["Card", "Card"]], "id": "int", "props": {"at": "timestamp"},
                         "ttl": {"property": "at", "duration": "P1D"}}}})");
  const TemporaryDirectory directory_;
  CsvOptions options_;
  std::string fingerprint_;
};

TEST_F(ImportFilesTest, SavedVariantsGiveTheEventsOfTheCleanFile) {
  const std::string expected = convert_nodes("id,full_name,limit\na,\"x, y\",1\nb,\"\",\n");
  EXPECT_EQ(
      expected,
      R"({"seq":1,"op":"upsert_node","label":"Card","id":"a","props":{"full_name":"x, y","limit":1}})"
      "\n"
      R"({"seq":2,"op":"upsert_node","label":"Card","id":"b","props":{"full_name":"","limit":null}})"
      "\n");
  std::string utf16 = "\xff\xfe";
  for (const char character : std::string("id\tfull_name\tlimit\r\na\tx, y\t1\r\nb\t\"\"\t"))
    utf16 += {character, '\0'};
  for (const std::string& text : std::vector<std::string>{
           "\xef\xbb\xbfid,full_name,limit\r\na,\"x, y\",1\r\nb,\"\",",
           "ID;Full Name;LIMIT\ra;x, y;1\r\r;;\rb;\"\";\r",
           "sep=;\r\nid;fullName;limit\r\na;x, y;1\r\nb;\"\";\r\n",
           "\n\nCards of 2027\n,,\nid,full_name,limit,,\na,\"x, y\",1,,\nb,\"\",\n",
           "limit | id | full_name\n1 | a | x, y\n | b | \"\"\n",
           "\"id\";\"full_name\";\"limit\"\n\"a\";\"x, y\";\"1\"\n\"b\";\"\";\"\"\n", utf16}) {
    EXPECT_EQ(convert_nodes(text), expected) << text;
  }
  const char* padded_title =
      "\n\nCards of 2027,,\n,,\nid,full_name,limit,,\na,\"x, y\",1,,\nb,\"\",\n";
  EXPECT_THAT(convert_nodes(padded_title), HasSubstr("--skip-titles"));
  options_.skips_titles = true;
  EXPECT_EQ(convert_nodes(padded_title), expected);
}

TEST_F(ImportFilesTest, SpacesAreDataUnlessTheHeaderIsPadded) {
  EXPECT_THAT(convert_nodes("id,full_name\na, x \n"), HasSubstr(R"("full_name":" x ")"));
  EXPECT_THAT(convert_nodes("id, full_name\na, x \n"), HasSubstr(R"("full_name":"x")"));
  options_ = {.header_declarations = {{"", false}},
              .column_rules = {{"#1", "id"}, {"#2", "full_name"}}};
  EXPECT_THAT(convert_nodes("a, x \n"), HasSubstr("--spaces trim"));
  options_.trims_spaces = true;
  EXPECT_THAT(convert_nodes("a, x \n"), HasSubstr(R"("full_name":"x")"));
  options_.trims_spaces = false;
  EXPECT_THAT(convert_nodes("a, x \n"), HasSubstr(R"("full_name":" x ")"));
}

TEST_F(ImportFilesTest, ErrorsNameTheFileLineAndColumn) {
  const std::vector<std::pair<std::string, const char*>> cases{
      {"", "a.csv: line 1: expected a header row"},
      {"a;1\nb;2\n", R"(line 1: the header ("a", "1") lacks the column "id")"},
      {"\nid,colour\n", R"(line 2, column 2 "colour": Card has no such property)"},
      {"BZh91AY&SY", "a.csv is in the bzip2 format"},
      {"id,ID\n", R"(line 1, column 2 "ID": an earlier column is also "id")"},
      {"id,limit\na,1\nb,1\n\nc,x\n", R"(line 5, column 2 "limit": "x" is not an int)"},
      {"id,limit\n,1\n", R"(line 2, column 1 "id": an id must not be empty)"},
      {"id,limit\na\n", "line 2, column 2 \"limit\": the row has 1 cells"},
      {"id,limit\na,1,2\n", "line 2, column 3: the row has 3 cells"},
      {",id\n0,a\n", "line 2, column 1 \"\": the column has a value but no name"},
      {"id,full_name\na,\"x\nb,y\n",
       "line 2, column 2 \"full_name\": the opening quote is never closed"},
      {"id,full_name\na,Jos\xe9\n", "line 2, column 2 \"full_name\": the text is not UTF-8"},
      {std::string("\x1f\x8b\x08\0\0\0\0\0\0\3\x4b", 11), "a.csv: unexpected end of file"}};
  for (const auto& [text, expected_message] : cases)
    EXPECT_THAT(convert_nodes(text), HasSubstr(expected_message));
}

TEST_F(ImportFilesTest, SummaryRowsAreRefusedUnlessSkippedOrLoaded) {
  const std::string rows = "id,full_name,limit\na,x,1\nTotal,fuel,2\ntotal-7,,3\n";
  const std::string expected = convert_nodes(rows);
  EXPECT_EQ(std::ranges::count(expected, '\n'), 3);
  for (const char* summary : {"Total,,6", "\"GRAND TOTAL:\",\"\",\"6\"\n\n", " Summe ,,",
                              "Subtotal,3,6.0\nTotal,3,\"1,006\"", ",Total,6", "(3 rows)"}) {
    options_.summary_rows = SummaryRowPolicy::kRefuse;
    EXPECT_THAT(convert_nodes(rows + summary),
                testing::ContainsRegex("line 5, column .* may label a row of totals"));
    options_.summary_rows = SummaryRowPolicy::kSkip;
    EXPECT_EQ(convert_nodes(rows + summary), expected);
  }
  options_.summary_rows = SummaryRowPolicy::kLoad;
  EXPECT_THAT(convert_nodes(rows + "Total,,6"),
              HasSubstr(R"("id":"Total","props":{"full_name":null,"limit":6})"));
}

TEST_F(ImportFilesTest, RenamesSkipsAndConvertsEncodings) {
  options_ = {.encoding = "windows-1252",
              .column_rules = {{"Card No", "id"}, {"note", ""}, {"", ""}}};
  EXPECT_THAT(convert_nodes(",card no,note\n0,Jos\xe9,x\n"), HasSubstr("\"id\":\"Jos\xc3\xa9\"}"));
  options_.column_rules = {{"note", "remark"}};
  EXPECT_THAT(convert_nodes("id,note\n"), HasSubstr("renames it to \"remark\", but Card has only"));
}

TEST_F(ImportFilesTest, MissingAndRoundedIdsAreRefusedUnlessLiteral) {
  for (const std::string id : {"\\N", "NULL", "null", "None", "nan", "NA", "#N/A", " ",
                               "4.11111E+15", "4.1e15", "4E+15", "12345.0"}) {
    for (const std::string& text : {"from,to\na," + id, "\"from\",\"to\"\n\"a\",\"" + id + '"'}) {
      options_.is_text_literal = false;
      EXPECT_THAT(convert_edges(text), HasSubstr(R"(e.csv: line 2, column 2 "to")")) << text;
      options_.is_text_literal = true;
      EXPECT_THAT(convert_edges(text), HasSubstr("upsert_edge"));
    }
  }
  options_.is_text_literal = false;
  EXPECT_THAT(convert_nodes("id\n\"4,11E+15\""), HasSubstr("converted to a float"));
  EXPECT_THAT(convert_nodes("id\n\"12.0\""), HasSubstr(R"("id":"12.0")"));
  for (const std::string id : {"4e15", "800E12345", "1.5", "10.0.0.0", "Nan", "nullable"}) {
    EXPECT_THAT(convert_nodes("id\n" + id), HasSubstr("\"id\":\"" + id));
  }
  EXPECT_THAT(convert_nodes("id,full_name\na,NULL"), HasSubstr(R"("full_name":"NULL")"));
  EXPECT_THAT(convert_nodes("id,full_name\na,\\N"), HasSubstr("--null"));
  options_.value_format.null_texts = {"\\N"};
  EXPECT_THAT(convert_nodes("id,full_name\na,\\N"), HasSubstr(R"("full_name":null)"));
}

TEST_F(ImportFilesTest, TextAboveTheLimitOfEventsFailsValidation) {
  EXPECT_THAT(convert_nodes("id\n" + std::string((1 << 20) + 1, 'x')),
              HasSubstr(R"(line 2, column 1 "id": the text has 1048577 bytes)"));
}

TEST_F(ImportFilesTest, ConcatenatedFilesGiveTheEventsOfTheirParts) {
  const std::string expected = convert_edges("from,to\na,b\nfrom,c\n");
  EXPECT_EQ(std::ranges::count(expected, '\n'), 2);
  for (const std::string header : {"from,to", "from, to,", "\xef\xbb\xbf\"from\",\"to\""}) {
    EXPECT_EQ(convert_edges("from,to\na,b\n" + header + "\r\nfrom,c\n"), expected) << header;
  }
  EXPECT_THAT(convert_edges("from,to\na,b\nto,from\nc,d\n"),
              HasSubstr("line 3, column 1 \"from\": the row looks like a header"));
  for (const char* text : {"from,to\na,b\nFrom,To\n", "from,to\na,b\nnote,to,from\n"})
    EXPECT_THAT(convert_edges(text), HasSubstr("looks like a header")) << text;
  EXPECT_THAT(convert_nodes("id\na\nid\n"), HasSubstr("--literal-rows"));
}

TEST_F(ImportFilesTest, ReadsSparkOutput) {
  const std::string expected =
      convert_nodes("id,full_name\na,\"5\"\" \\, \"\"x\"\"\"\nb,\"\"\nc,d\\e\n");
  std::filesystem::create_directory(directory_.get_path("parts"));
  directory_.write_file("parts/_SUCCESS", "{}");
  directory_.write_file("parts/.part-0.csv.crc", "crc");
  directory_.write_file("parts/part-0.csv", "");
  directory_.write_file("parts/part-1.csv", "id,full_name\na,\"5\\\" \\\\, \\\"x\\\"\"\nb,\"\"\n");
  const std::filesystem::path path =
      directory_.write_file("parts/part-2.csv", "id,full_name\nc,d\\e");
  EXPECT_EQ(convert_files({{path.parent_path(), "Card"}}), expected);
  directory_.write_file("parts/part-0.csv", "id,full_name\nz,\"x,\\\\y\"\n");
  EXPECT_THAT(convert_files({{path.parent_path(), "Card"}}), HasSubstr(R"("x,\\y")"));

  EXPECT_THAT(convert_nodes("id,full_name\na,\"C:\\\"\nb,\"D:\\\"\n"), HasSubstr(R"("C:\\"})"));
  options_.has_backslash_escapes = true;
  EXPECT_THAT(convert_nodes("id,full_name\na,\"C:\\\\\"\n"), HasSubstr(R"("C:\\"})"));
}

TEST_F(ImportFilesTest, ReadsNeo4jHeaders) {
  EXPECT_EQ(convert_nodes("fullName:ID(Card),limit:int,:LABEL,x:IGNORE\na,1,Old;Card,y\n"),
            convert_nodes("id,full_name,limit\na,a,1\n"));
  EXPECT_EQ(convert_edges(":END_ID(Card),:START_ID,:TYPE\nb,a,LINK\n"),
            convert_edges("from,to\na,b\n"));
  EXPECT_THAT(convert_edges(":START_ID,:END_ID,:TYPE\na,b,SENT\n"),
              HasSubstr(R"(line 2, column 3 ":TYPE": "SENT" is not LINK)"));
  EXPECT_THAT(convert_nodes("id:ID,full_name:string[]\n"), HasSubstr("no such property"));
}

TEST_F(ImportFilesTest, QuotedLineBreakNeedsAnOption) {
  for (const char* text :
       {"id\tfull_name\na\t\"Big Al\nc\t15\"\n", "id,full_name\na,\"Big Al\nb, 15\"\n",
        "id;full_name\ra;\"\rb;\"\r", "id\n\"a\nb\"\n"}) {
    options_ = {};
    EXPECT_THAT(convert_nodes(text), testing::ContainsRegex("line 2, .* --quoting none")) << text;
    options_ = {.is_quoting_confirmed = true};
    EXPECT_EQ(std::ranges::count(convert_nodes(text), '\n'), 1);
    options_ = {.has_quoting = false};
    EXPECT_EQ(std::ranges::count(convert_nodes(text), '\n'), 2);
  }
  options_ = {.column_rules = {{"#2", ""}}};
  for (const char* text : {"id,\"note\na,5\"\nb,x\n", "id,note\na,\"x\nb,5\"\n"})
    EXPECT_THAT(convert_nodes(text), HasSubstr("has a line break")) << text;
}

TEST_F(ImportFilesTest, QuotedNullMarkerNeedsAnOption) {
  options_.value_format.null_texts = {"NA"};
  for (const char* text :
       {"\"id\",\"full_name\"\n\"a\",\"NA\"\n", "id,full_name,limit\na,\"NA\",\"NA\"\n"}) {
    options_.quoted_null = QuotedNullPolicy::kRefuse;
    EXPECT_THAT(convert_nodes(text), testing::ContainsRegex("line 2, column 2 .* --quoted-null"));
    options_.quoted_null = QuotedNullPolicy::kNull;
    EXPECT_THAT(convert_nodes(text), HasSubstr(R"("full_name":null)"));
    options_.quoted_null = QuotedNullPolicy::kText;
    EXPECT_THAT(convert_nodes(text), HasSubstr(R"("full_name":"NA")"));
  }
  for (const char* text : {"id\n\"NULL\"\n", "id,full_name\na,\"\\N\"\n"}) {
    options_ = {};
    EXPECT_THAT(convert_nodes(text), HasSubstr("--quoted-null text"));
    options_.quoted_null = QuotedNullPolicy::kText;
    EXPECT_THAT(convert_nodes(text), HasSubstr("upsert_node"));
  }
  EXPECT_THAT(convert_nodes("id\nNULL\n"), HasSubstr("missing id"));
}

TEST_F(ImportFilesTest, PositionalColumnsNeedAHeaderDeclaration) {
  const std::string expected = convert_nodes("id,full_name\nID,Indonesia\nb,limit\n");
  const std::string rows = "ID,Indonesia\nb,limit\n";
  EXPECT_THAT(convert_nodes("a,x\n"), HasSubstr("--no-header"));
  options_.column_rules = {{"#1", "id"}, {"#2", "full_name"}};
  EXPECT_THAT(convert_nodes(rows), testing::ContainsRegex("line 1: .* --no-header .* --header"));
  EXPECT_EQ(convert_nodes("id,full_name\n" + rows), expected);
  options_.header_declarations = {{"", true}};
  EXPECT_EQ(convert_nodes("code,country\n" + rows), expected);
  options_.header_declarations.push_back({"a.csv", false});
  for (const std::string& text :
       {rows, "\ufeff\n,\n" + rows, std::string("ID\tIndonesia\nb\tlimit")})
    EXPECT_EQ(convert_nodes(text), expected) << text;
  EXPECT_THAT(convert_nodes("a~x\n"), HasSubstr("--delimiter"));
  EXPECT_THAT(convert_nodes("a,\"5\\\" x\"\n"), HasSubstr("--backslash-escapes"));
  EXPECT_THAT(convert_nodes("a;x,y\n"), HasSubstr("--delimiter"));
  EXPECT_THAT(convert_nodes("a,x,y\n"), HasSubstr("line 1, column 3: the column has a value"));
  EXPECT_THAT(convert_nodes("--,--\n"), HasSubstr("separator line"));
  EXPECT_THAT(convert_nodes("id,full_name\n" + rows), HasSubstr("looks like a header"));
  options_.header_declarations.push_back({"Card", true});
  EXPECT_THAT(convert_nodes(rows), HasSubstr("both --header and --no-header"));
}

TEST_F(ImportFilesTest, WordInPlaceOfAnIntIdShowsAHeader) {
  options_.column_rules = {{"#1", "from"}, {"#2", "to"}, {"#3", "id"}, {"#4", "at"}};
  const auto convert_transfers = [&](const std::string& first_row) {
    return convert_files(
        {{directory_.write_file("e.csv", first_row + "\na,b,1,0\n"), "SENT", "Card", "Card"}});
  };
  EXPECT_EQ(std::ranges::count(convert_transfers("payer,payee,number,time"), '\n'), 1);
  for (const char* row : {"a,b,2,0", "a,b,2,never", "a,b,NULL,0", "a,b,,0", "a,b,2x,0"})
    EXPECT_THAT(convert_transfers(row), HasSubstr("--no-header")) << row;
}

TEST_F(ImportFilesTest, ValidRowsAboveTheHeaderAreRefused) {
  for (const char* text : {"NL\nID\nUS\n", "a,x\nid,full_name\nz,y\n", "a,1x\nid,limit\nz,1\n"}) {
    options_.skips_titles = false;
    EXPECT_THAT(convert_nodes(text), testing::ContainsRegex("line 1: .* line 2; .* --skip-titles"));
    options_.skips_titles = true;
    EXPECT_EQ(std::ranges::count(convert_nodes(text), '\n'), 1);
  }
}

TEST_F(ImportFilesTest, TitleThatIsAValidRowNeedsAnOption) {
  const std::string expected = convert_nodes("id,limit\na,1\nb,2\n");
  const char* padded_title = "Visa,\nid,limit\na,1\nb,2\n";
  const char* repeated_title = "Visa\nid,limit\na,1\nVisa,\nid,limit\nb,2\n";
  EXPECT_THAT(convert_nodes(padded_title), testing::ContainsRegex("line 1: .* --skip-titles"));
  EXPECT_THAT(convert_nodes(repeated_title), HasSubstr("line 4: the row may be the title"));
  options_.skips_titles = true;
  EXPECT_EQ(convert_nodes(padded_title), expected);
  EXPECT_EQ(convert_nodes(repeated_title), expected);
}

TEST_F(ImportFilesTest, RowAtTheEndOfTheSampleDoesNotSelectTheDialect) {
  options_.is_quoting_confirmed = true;
  const std::string padding(kImportBlockBytes, 'x');
  for (const char* rest : {",", "\n"}) {
    const std::string text =
        fmt::format("full_name,id\n\"q\\\"\"{}{}\",a\n\"\\\\host\",b\n", rest, padding);
    EXPECT_THAT(convert_nodes(text), HasSubstr(R"("id":"b","props":{"full_name":"\\\\host"})"));
  }
}

TEST_F(ImportFilesTest, ValuesThatEqualColumnNamesAreData) {
  for (const char* text : {"id\nNL\nID\n", "id,full_name\na,ID\nb,id\n",
                           "id,full_name\nID,Idaho\nId,\n", "full_name,id\nid,a\nlimit,b\n"}) {
    EXPECT_EQ(std::ranges::count(convert_nodes(text), '\n'), 2) << text;
  }
  options_.column_rules = {{"#1", "id"}, {"note", ""}};
  EXPECT_EQ(
      std::ranges::count(convert_nodes("code,full_name,note\na,ID,note\nID,Idaho,limit\n"), '\n'),
      2);
  options_ = {.are_rows_literal = true};
  EXPECT_EQ(std::ranges::count(convert_nodes("id,full_name\nid,full_name\nid,x\n"), '\n'), 2);
  EXPECT_THAT(convert_nodes("id\nNULL\n"), HasSubstr("missing id"));
}

TEST_F(ImportFilesTest, OptionsDoNotSelectASimilarColumnBesideTheNamedOne) {
  const std::string expected = convert_nodes("id,limit\na,1\n");
  EXPECT_THAT(convert_nodes("id,_limit\na,1\n"), HasSubstr("no such property"));
  for (const std::string name : {"_limit", "limit_", "Limit", "li-mit", "_id", "ID"}) {
    options_.column_rules = {{name, ""}};
    EXPECT_EQ(convert_nodes(name + ",id,limit\n7,a,1\n"), expected) << name;
  }
  options_.column_rules = {{"LIMIT", ""}};
  EXPECT_THAT(convert_nodes("id,Limit,limit\na,7,1\n"), HasSubstr("pass the exact name"));
  EXPECT_THAT(convert_files({{directory_.write_file("a.csv", "id,LIMIT\na,7\n"), "Card"},
                             {directory_.write_file("b.csv", "id,limit\nb,1\n"), "Card"}}),
              HasSubstr(R"(only resembles "limit")"));

  options_ = {.column_rules = {{"AT", ""}},
              .column_formats = {{"AT", *TimestampFormat::parse_format("%s")}}};
  EXPECT_THAT(convert_files({{directory_.write_file("e.csv", "from,to,id,AT,at\na,b,1,5,5\n"),
                              "SENT", "Card", "Card"}}),
              HasSubstr("unlikely to be milliseconds"));
}

TEST_F(ImportFilesTest, RowsWithNumbersAreNeitherHeadersNorTitles) {
  options_.skips_titles = true;
  for (const char* text :
       {"limit,id,full_name\n1,a,x\n2,limit,ID\n", "Exported,May\nid,limit\na,1\nid,limit\nb,2\n",
        "Exported,May\nid,full_name\na,x\nExported,May\nid,full_name\nb,y\n"}) {
    EXPECT_EQ(std::ranges::count(convert_nodes(text), '\n'), 2) << text;
  }
  EXPECT_THAT(convert_nodes("May,2027\nid,limit\na,1\nJune,2027\nid,limit\nb,2\n"),
              HasSubstr("line 4: the row may be the title"));
  EXPECT_THAT(convert_nodes("id,limit\na,1\nid,2027\n"), HasSubstr("looks like a header"));
}

TEST_F(ImportFilesTest, BackslashPairsNeedEvidenceOrAnOption) {
  const std::string text = "id,full_name\n\"a,b\\\\c\",Ann\n";
  const auto has_two_backslashes = HasSubstr(R"("a,b\\\\c")");
  EXPECT_THAT(convert_nodes(text),
              testing::ContainsRegex("line 2: .* --backslash-escapes .* --quoting csv"));
  for (const char* row : {"d,\"\\\\host\\share\"\n", "d,\"5\"\"\"\n"})
    EXPECT_THAT(convert_nodes(text + std::string(1 << 20, '\n') + row), has_two_backslashes) << row;
  EXPECT_THAT(convert_nodes("id\nb\\\\c\n"), HasSubstr(R"("b\\\\c")"));
  std::filesystem::create_directory(directory_.get_path("parts"));
  directory_.write_file("parts/0.csv", text);
  directory_.write_file("parts/1.csv", "id\n\"d\\e\"\n");
  EXPECT_THAT(convert_files({{directory_.get_path("parts"), "Card"}}), has_two_backslashes);
  options_ = {.is_quoting_confirmed = true};
  EXPECT_THAT(convert_nodes(text), has_two_backslashes);
  options_ = {.has_backslash_escapes = true};
  EXPECT_THAT(convert_nodes(text), HasSubstr(R"("a,b\\c")"));
}

TEST_F(ImportFilesTest, EmptyIdIsRefusedUnderEveryOption) {
  options_ = {.quoted_null = QuotedNullPolicy::kText, .is_text_literal = true};
  EXPECT_THAT(convert_edges("from,to\na,\"\"\n"), HasSubstr("must not be empty"));
  EXPECT_THAT(convert_nodes("id\n\"\"\n"), HasSubstr("must not be empty"));
}

TEST_F(ImportFilesTest, TitlesAndSeparatorsAreNotData) {
  const std::string expected = convert_nodes("id,full_name\na,x\nb,y\n");
  for (const char* text : {"Cards\nid,full_name\na,x\nCards\nid,full_name\nb,y\n",
                           "sep=;\nid;full_name\na;x\nsep=;\nid;full_name\nb;y\n",
                           "id,full_name\na,x\n\ufeff\"b\",y\n",
                           "| id | full_name |\n| :-- | --- |\n| a | x |\n| b | y |\n",
                           " id | full_name\n----+-----------\n a  | x\n b  | y\n"}) {
    EXPECT_EQ(convert_nodes(text), expected) << text;
  }
  for (const char* text : {"id,full_name\na,x\nid,limit\n", "id,full_name\na,x\nid,colour\n",
                           "full_name,id\nx,a\nid,limit\n"}) {
    EXPECT_THAT(convert_nodes(text), HasSubstr("looks like a header")) << text;
  }
  EXPECT_THAT(convert_nodes("id\n-----\na\n"), HasSubstr("separator line"));
  const std::string padded_titles = "Cards,\nid,full_name\na,x\nCards,\nid,full_name\nb,y\n";
  const std::string doubled_title = "Visa,\nid,limit\na,1\nVisa,\nVisa,\nid,limit\nb,2\n";
  const std::string preamble = "sep=;\nCards;\nMay;\nid;full_name\n";
  const std::string repeated_preamble = preamble + "a;x\n" + preamble + preamble + "b;y\n";
  for (const std::string& text : {padded_titles, doubled_title, repeated_preamble})
    EXPECT_THAT(convert_nodes(text), HasSubstr("--skip-titles")) << text;
  options_.skips_titles = true;
  EXPECT_EQ(convert_nodes(padded_titles), expected);
  EXPECT_THAT(convert_nodes(doubled_title), HasSubstr("line 4: the row may be the title"));
  EXPECT_EQ(convert_nodes(repeated_preamble), expected);
  for (const char* text : {"Visa\nid\na\nVisa\n", "Visa\nid\na\nVisa\nb\n"})
    EXPECT_THAT(convert_nodes(text), HasSubstr("line 4: the row may be the title"));
  for (const std::size_t line_count : {0, 1 << 20}) {
    EXPECT_THAT(convert_nodes("May,\nid,full_name\na,x\nJune,\n" + std::string(line_count, '\n') +
                              "id,full_name\nb,y\n"),
                HasSubstr("line 4: the row may be the title"));
  }
}

TEST_F(ImportFilesTest, FilesOfOneCommandAgreeOnTheirIds) {
  const auto convert_pair = [&](std::string_view nodes, std::string_view edges) {
    return convert_files({{directory_.write_file("n.csv", nodes), "Card"},
                          {directory_.write_file("l.csv", edges), "LINK", "Card", "Card"}});
  };
  EXPECT_THAT(convert_pair("id,full_name\n\"a\\\\\",\"\\\"x\"\n", "from,to\n\"a\\\\\",b\n"),
              testing::ContainsRegex("l.csv: line 2: .* --backslash-escapes"));
  EXPECT_THAT(convert_pair(":ID(Visa)\na\n", ":START_ID(Visa),:END_ID(Amex)\na,a\n"),
              HasSubstr(R"(the id spaces "Visa" and "Amex")"));
  EXPECT_THAT(convert_edges(":START_ID(Device),:END_ID(Card)\na,b\n"),
              HasSubstr("names the label Device"));
  const std::string expected = convert_pair("id\n\u00fc\n", "from,to\n\u00fc,b\n");
  options_.file_encodings = {{"n.csv", "windows-1252"}};
  EXPECT_EQ(convert_pair("id\n\xfc\n", "from,to\n\u00fc,b\n"), expected);
  EXPECT_THAT(convert_nodes("id\na\n"), HasSubstr(R"(no file, label or type "n.csv")"));
}

TEST_F(ImportFilesTest, OrdinaryExportsLoadOrNameTheCause) {
  EXPECT_THAT(convert_nodes("id,full_name\na,\"15\\\", black\"\n"), HasSubstr(R"("15\", black")"));
  EXPECT_EQ(convert_nodes("id:ID(Card){id-type:string}\na\n"), convert_nodes("id\na\n"));
  EXPECT_THAT(convert_nodes("id:ID{crs:WGS-84}\na\n"), HasSubstr("Neo4j option"));
  EXPECT_THAT(convert_nodes(std::string("i\0d\0\n\0", 6)), HasSubstr("UTF-16LE"));
  std::filesystem::create_directories(directory_.get_path("parts/2027"));
  EXPECT_THAT(convert_files({{directory_.get_path("parts"), "Card"}}), HasSubstr("COLUMN=VALUE"));
}

TEST_F(ImportFilesTest, ZonesOfValuesHeadersAndFormatsPrecedeTheOption) {
  const auto convert_time = [&](std::string_view header, std::string_view time) {
    const std::string text = fmt::format("from,to,id,{}\na,b,1,{}\n", header, time);
    return convert_files({{directory_.write_file("e.csv", text), "SENT", "Card", "Card"}});
  };
  options_.value_format.timestamps.time_zone = *parse_time_zone("+05:00");
  const std::string expected = convert_time("at", "2027-01-06T09:30:00Z");
  EXPECT_EQ(convert_time("at", "2027-01-06T10:30+01:00[Europe/Paris]"), expected);
  EXPECT_EQ(convert_time("at", "2027-01-06T10:30[Europe/Paris]"), expected);
  EXPECT_EQ(convert_time("at:datetime{timezone:Europe/Paris}", "2027-01-06T10:30"), expected);
  for (const auto& [format, time] :
       std::vector<std::pair<const char*, const char*>>{{"%d/%m/%Y %R UTC", "06/01/2027 09:30 UTC"},
                                                        {"%FT%T.000Z", "2027-01-06T09:30:00.000Z"},
                                                        {"%F %R+01:00", "2027-01-06 10:30+01:00"},
                                                        {"%FT%R", "2027-01-06T14:30"}}) {
    options_.value_format.timestamps.formats = {*TimestampFormat::parse_format(format)};
    EXPECT_EQ(convert_time("at", time), expected) << format;
  }
  for (const std::string zone : {" utc", "z", "_UTC", "-UTC", " Zulu", "_gmt_"}) {
    options_.value_format.timestamps.formats = {*TimestampFormat::parse_format("%F %R" + zone)};
    EXPECT_EQ(convert_time("at", "2027-01-06 09:30" + zone), expected) << zone;
  }
  options_.value_format.timestamps.formats = {*TimestampFormat::parse_format("%F %R MSK")};
  EXPECT_THAT(convert_time("at", "2027-01-06 09:30 MSK"), HasSubstr("line 2"));
}

TEST_F(ImportFilesTest, ColumnRulesSelectByOrderPositionAndScope) {
  const std::vector<ImportSource> sources{
      {directory_.write_file("n.csv", "id\na\n"), "Card"},
      {directory_.write_file("m.csv", "id,full_name\nb,x\n"), "Card"},
      {directory_.write_file("l.csv", "from,to\na,b\n"), "LINK", "Card", "Card"}};
  const std::string expected = convert_files(sources);
  directory_.write_file("n.csv", "full_name\na\n");
  directory_.write_file("l.csv", "full_name,full_name\na,b\n");
  options_.header_declarations = {{"", true}};
  for (const std::vector<ColumnRule>& rules : std::vector<std::vector<ColumnRule>>{
           {{"full_name", "from"}, {"full_name", "id"}, {"full_name", "to"}},
           {{"LINK:#2", "to"}, {"LINK:#1", "from"}, {"n.csv:Full Name", "id"}}}) {
    options_.column_rules = rules;
    EXPECT_EQ(convert_files(sources), expected);
  }
  options_.column_rules = {{"x", "limit"}, {"x", "full_name"}};
  EXPECT_THAT(convert_nodes("id,x\na,1\n"), HasSubstr("several --column options"));
  options_.column_rules = {{"limit", "limti"}};
  EXPECT_THAT(convert_nodes("id,limit\na,1\n"), HasSubstr(R"(key or property "limti")"));
}

TEST_F(ImportFilesTest, EdgeFileNeedsItsIdAndTtlColumns) {
  const ImportSource source{directory_.write_file("e.csv", "to,from,at\nb,a,\n"), "SENT", "Card",
                            "Card"};
  EXPECT_THAT(convert_files({source}), HasSubstr("--id-from"));
  directory_.write_file("e.csv", "from,to,id\n");
  EXPECT_THAT(convert_files({source}), HasSubstr("ttl of SENT"));
}

TEST_F(ImportFilesTest, LatestByColumnNeedsAValueOfItsOrderProperty) {
  const auto convert_users = [&](std::string_view text) {
    return convert_files({{directory_.write_file("u.csv", text), "User"}});
  };
  EXPECT_THAT(convert_users("id,email,version,\n1,a,2,\n"), HasSubstr(R"("email":"a")"));
  EXPECT_THAT(convert_users("id,version\n1,\n"), HasSubstr(R"("props":{"version":null})"));
  EXPECT_THAT(convert_users("id,email\n1,a\n"), HasSubstr(R"(lacks the column "version")"));
  EXPECT_THAT(convert_users("id,email,version\n1,a,2\n2,b,\n"),
              testing::AllOf(HasSubstr("line 3"), HasSubstr("latest_by")));
}

TEST_F(ImportFilesTest, GroupOfBlocksEndsAtItsLastBlockWithRows) {
  const std::string empty_rows(5 << 19, '\n');
  ImportFiles files(
      {{directory_.write_file("a.csv", "id\na\n" + empty_rows + "b\n" + empty_rows), "Card"}},
      schema_, options_, 1);
  files.validate_rows();
  std::vector<std::uint64_t> group_ends;
  const auto record_end = [&](const ImportedEvents& events) {
    if (events.is_last_of_group) group_ends.push_back(events.last_seq);
  };
  files.produce_events(1, record_end, 2);
  EXPECT_THAT(group_ends, testing::ElementsAre(1, 2));
}

TEST_F(ImportFilesTest, BlocksKeepLineNumbersAndTheEarliestErrorIsReported) {
  options_.is_quoting_confirmed = true;
  std::string text = "id,full_name,limit\r\n";
  constexpr int kRowCount = 150'000;
  for (int row = 0; row < kRowCount; ++row)
    text += fmt::format("card-{0},\"a\r\n\"\"b\"\"\",{0}\r\n", row);
  EXPECT_EQ(std::ranges::count(convert_nodes(text), '\n'), kRowCount);
  const std::string first_fingerprint = fingerprint_;
  convert_nodes(text + "x,,\r\n");
  EXPECT_NE(fingerprint_, first_fingerprint);
  EXPECT_THAT(convert_nodes(text + "x,,bad\r\n" + text),
              HasSubstr(fmt::format("line {}, column 3", 2 * kRowCount + 2)));
}

TEST_F(ImportFilesTest, DetectsAFileThatChangedAfterItsHeaderWasRead) {
  const std::string path = directory_.write_file("a.csv", "id,full_name\na,b\n");
  ImportFiles files({{path, "Card"}}, schema_, options_, 1);
  directory_.write_file("a.csv", "full_name,id\nb,a\n");
  const Status status = catch_error([&] { files.validate_rows(); });
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("a.csv changed"));
}

TEST_F(ImportFilesTest, DetectsAFileThatChangedAfterValidation) {
  ImportFiles files({{directory_.write_file("a.csv", "id\na\n"), "Card"}}, schema_, options_, 1);
  files.validate_rows();
  directory_.write_file("a.csv", "id\nb\n");
  const Status status =
      catch_error([&] { files.produce_events(1, [](const ImportedEvents&) { FAIL(); }); });
  EXPECT_THAT(status.get_error().message, HasSubstr("changed after it was validated"));
}

}  // namespace
}  // namespace epochgraph
