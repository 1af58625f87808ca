#include <gmock/gmock.h>

#include <filesystem>

#include "io/temporary_directory.h"
#include "model/schema_json.h"
#include "tools/import/import_test_support.h"
#include "tools/parquet/parquet_file.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

class PartFilesTest : public testing::Test {
 protected:
  void write_part(const std::string& name, std::string_view contents) const {
    std::filesystem::create_directories(get_parent_directory(directory_.get_path("parts/" + name)));
    directory_.write_file("parts/" + name, contents);
  }
  std::string convert_parts() const {
    return convert_to_events({{directory_.get_path("parts"), "A"}}, schema_, options_);
  }
  std::string convert_text(std::string_view text) const {
    return convert_to_events({{directory_.write_file("a.csv", text), "A"}}, schema_, {});
  }

  const TemporaryDirectory directory_;
  const Schema schema_ = get_or_throw(parse_schema_json(
      R"({"nodes": {"A": {"id": "int", "props": {"day": "int", "name": "string"}}}})"));
  CsvOptions options_;
};

// The ids are from 1 to `row_count`, and the one of `null_row` is null.
std::string write_parquet_ids(std::int64_t row_count, std::int64_t null_row = 0) {
  std::string bytes;
  const std::array columns{std::pair(std::string("id"), ScalarType::kInt)};
  ParquetWriter writer("ids", columns, [&](std::string_view piece) { bytes += piece; });
  std::string rows;
  for (std::int64_t id = 1; id <= row_count; ++id) {
    append_parquet_row(std::array{id == null_row ? Scalar() : Scalar::make_int(id)}, rows);
    if (id % 70'000 == 0 || id == row_count) writer.write_row_group(std::exchange(rows, {}));
  }
  writer.write_footer();
  return bytes;
}

TEST_F(PartFilesTest, DirectoriesSupplyTheColumnsThatFilesLack) {
  write_part("day=1/name=a%2Fb/0", write_parquet_ids(2));
  write_part("day=2/name=unused/0.csv", "name,id\nown,4\nname,id\n");
  write_part("_temporary/0.csv", "id\n5\n");
  write_part("day=2/name=__HIVE_DEFAULT_PARTITION__/0.csv", "id,\n3\n");
  EXPECT_EQ(convert_parts(), convert_text("id,day,name\n1,1,a/b\n2,1,a/b\n3,2,\n4,2,own\n"));
}

TEST_F(PartFilesTest, AmbiguousDirectoriesAreRefused) {
  write_part("name=NULL/0.csv", "id\n1\n");
  EXPECT_THAT(convert_parts(), HasSubstr(R"(partition column "name": NULL may mark a null)"));
  options_.value_format.null_texts = {"NULL"};
  EXPECT_EQ(convert_parts(), convert_text("id,name\n1,\n"));
  write_part("name=b/0.csv", "id\n1,2\n");
  EXPECT_THAT(convert_parts(), HasSubstr("the row has 2 cells, but the header has 1"));
  write_part("day=x/0.csv", "id\n1\n");
  EXPECT_THAT(convert_parts(), HasSubstr(R"(line 2, partition column "day": "x" is not an int)"));
  write_part("day=%/0.csv", "id\n1\n");
  EXPECT_THAT(convert_parts(), HasSubstr("must be percent-encoded"));
  write_part("_delta_log/0.json", "{}");
  EXPECT_THAT(convert_parts(), HasSubstr("has the table log _delta_log"));
}

TEST_F(PartFilesTest, OnlyKnownMarkersAreSkipped) {
  write_part("__NULL__/0.csv", "id\n1\n");
  write_part("name=/0.csv", "id\n2\n");
  write_part("name=x/0.csv", "ID,NAME\n3,x\n");
  for (const char* name : {"_SUCCESS", "_common_metadata", ".0.csv.crc"})
    write_part(name, "id\n9\n");
  write_part("_done", "");
  EXPECT_THAT(convert_parts(),
              testing::AllOf(HasSubstr(R"("id":1})"), HasSubstr(R"("id":2,"props":{"name":""})"),
                             HasSubstr(R"("id":3,"props":{"name":"x"})"),
                             testing::Not(HasSubstr(R"("id":9)"))));
  write_part("_late/0.csv", "id\n4\n");
  EXPECT_THAT(convert_parts(), HasSubstr("_late starts with _, but is no known marker"));
  write_part("_1.csv", "id\n4\n");
  EXPECT_THAT(convert_parts(), HasSubstr("_1.csv starts with _"));
}

TEST_F(PartFilesTest, DirectoriesInsideATableAreRefused) {
  int index = 0;
  for (const char* log : {"_delta_log/0.json", ".hoodie/hoodie.properties", "_spark_metadata/0",
                          "metadata/v1.metadata.json", "data/day=1/.hoodie_partition_metadata"}) {
    const std::string root = std::to_string(++index);
    const auto convert_directory = [&](const std::string& path) {
      return convert_to_events({{directory_.get_path("parts/" + path), "A"}}, schema_, {});
    };
    write_part(root + "/data/day=1/0.csv", "id\n1\n");
    std::filesystem::create_directory_symlink(root + "/data/day=1",
                                              directory_.get_path("parts/link" + root));
    EXPECT_EQ(convert_directory("link" + root), convert_text("id\n1\n"));
    write_part(root + "/" + log, "{}");
    for (const std::string& path : {root + "/data/", root + "/data/day=1", "link" + root})
      EXPECT_THAT(convert_directory(path), HasSubstr("has the table log")) << log << " " << path;
  }
}

TEST_F(PartFilesTest, CommitMarkersSelectTheFiles) {
  write_part("part-0-tid-1-a.csv", "id\n1\n");
  write_part("part-0-tid-2-a.csv", "id\n2\n");
  write_part("part-0-tid-2-b.csv", "id\n3\n");
  write_part("_started_2", "");
  EXPECT_THAT(convert_parts(), HasSubstr("tid-2-a.csv is uncommitted"));
  write_part("_committed_2", R"({"added":["part-0-tid-2-a.csv"],"remo)");
  EXPECT_THAT(convert_parts(), HasSubstr("is not a complete commit marker"));
  write_part("_committed_2", R"({"added":["part-0-tid-2-a.csv"],"removed":[]})");
  EXPECT_EQ(convert_parts(), convert_text("id\n1\n2\n"));
  write_part("_committed_vacuum5", R"({"added":[],"removed":["part-0-tid-1-a.csv"]})");
  EXPECT_EQ(convert_parts(), convert_text("id\n2\n"));
}

TEST_F(PartFilesTest, ParquetRowsKeepTheirOrderAndNumbersAcrossBlocks) {
  constexpr std::int64_t kRowCount = 300'000;
  std::string text = "id\n";
  for (std::int64_t id = 1; id <= kRowCount; ++id) text += fmt::format("{}\n", id);
  write_part("0", write_parquet_ids(kRowCount));
  EXPECT_TRUE(convert_parts() == convert_text(text));
  std::string damaged = write_parquet_ids(kRowCount);
  damaged.replace(damaged.size() * 3 / 4, 100'000, 100'000, '\xff');
  write_part("2", damaged);
  EXPECT_THAT(convert_parts(), HasSubstr("2: cannot read the Parquet data at or after row 1"));
  write_part("1", write_parquet_ids(kRowCount, kRowCount - 1));
  EXPECT_THAT(convert_parts(), HasSubstr(R"(1: row 299999, column 1 "id": an id must not be)"));
}

}  // namespace
}  // namespace epochgraph
