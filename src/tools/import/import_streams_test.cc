#include "tools/import/import_streams.h"

#include <gmock/gmock.h>

#include <random>

namespace epochgraph {
namespace {

// Clusters and backups keep these names.
TEST(ImportStreamsTest, RecognizesTheStreamsOfEveryRelease) {
  for (const char* name :
       {"import-0123456789abcdef-1", "import-0123456789abcdef-run1",
        "import-0123456789abcdef-run7-AQIGCA", "import-0123456789abcdef-run7-v2",
        "import-rows-file-v1-AQIGCAUGhYvFyYuOJAGN7aWsuvATAbq_6bf5lB0CBwgBCQ",
        "import-rows-period-v1-AgYIAQUMDg", "import-3-shards-run1", "import-3-shards-run1-c2"}) {
    EXPECT_TRUE(is_import_stream(name)) << name;
  }
  for (const char* name :
       {"import-feed", "import-3-shards", "import-rows", "import-0123456789abcdef-run1x"})
    EXPECT_FALSE(is_import_stream(name)) << name;
}

const ImportIdentity kPlainImport{"0123456789abcdef", 3};
const ImportIdentity kSummedImport{"fedcba9876543210", 3, 0, "total"};

// Returns the stream, or the error's message.
std::string choose_stream(const AcceptedSeqs& seqs, const ImportIdentity& identity,
                          std::optional<std::size_t> run = {}) {
  const auto choice = catch_error([&] { return ImportStreams(seqs).choose_run(identity, run); });
  return choice ? choice->stream : choice.get_error().message;
}

TEST(ImportStreamsTest, SumNeedsARunWhileAnImportIsUnidentified) {
  for (const char* name : {"import-0123456789abcdef-run1-AA", "recovered-epoch-7"}) {
    const AcceptedSeqs seqs{{name, 1}, {kPlainImport.format_shard_record(0), 1}};
    EXPECT_THAT(choose_stream(seqs, kSummedImport), testing::HasSubstr("pass --run 1"));
    EXPECT_EQ(choose_stream(seqs, kSummedImport, 1), "import-fedcba9876543210-run1-v3-sum");
  }
  const AcceptedSeqs seqs{{"import-1-shards-run1", 3}, {kPlainImport.format_shard_record(0), 1}};
  EXPECT_EQ(choose_stream(seqs, kSummedImport), "import-fedcba9876543210-run1-v3-sum");
  EXPECT_NO_THROW(ImportStreams(seqs).refuse_earlier_releases());
}

TEST(ImportStreamsTest, RunsOfRelease030Continue) {
  const std::string plain = "import-0123456789abcdef-run1-v2";
  const std::string summed = "import-fedcba9876543210-run1-v2";
  const std::string record = "import-0000000000000000-0-v3-record-legacy";
  EXPECT_EQ(choose_stream({{plain, 2}, {record, 1}}, kPlainImport), plain);
  EXPECT_EQ(choose_stream({{plain, 2}, {summed, 3}}, kSummedImport), summed);
  EXPECT_EQ(kPlainImport.format_bulk_load_stream(), plain);
}

TEST(ImportStreamsTest, RecoveredPositionDoesNotResumeASum) {
  const AcceptedSeqs seqs{{"recovered-epoch-7", 1}, {kSummedImport.format_run_stream(1), 2}};
  EXPECT_THAT(choose_stream(seqs, kSummedImport), testing::HasSubstr("pass --run 1"));
}

// Other streams and schema changes delete the plain rows, and any attempt may be interrupted.
TEST(ImportStreamsTest, CompleteRunHasStoredItsRowsAndAddsOnlyOnRequest) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    AcceptedSeqs seqs;
    ImportIdentity plain = kPlainImport;
    ImportIdentity summed = kSummedImport;
    std::uint64_t stored_row_count = 0;
    std::uint64_t added_row_count = 0;
    std::size_t max_requested_run = 1;
    const auto send_rows = [&](const std::string& stream) {
      const std::uint64_t previous_seq = seqs[stream];
      seqs[stream] = std::min(previous_seq + 1 + random() % 3, plain.row_count);
      return seqs[stream] - previous_seq;
    };
    for (int step = 0; step < 60; ++step) {
      const std::uint64_t action = random() % 8;
      if (action == 0) {
        ++seqs["live"];
        stored_row_count = 0;
      } else if (action == 1) {
        summed.destructive_change_count = ++plain.destructive_change_count;
        stored_row_count = 0;
      } else if (action < 5) {
        const std::string stream = choose_stream(seqs, plain);
        stored_row_count += send_rows(stream);
        ASSERT_EQ(stored_row_count, seqs[stream]);
      } else {
        std::optional<std::size_t> run;
        if (action == 7) run = 1 + random() % (max_requested_run + 1);
        const std::string stream = choose_stream(seqs, summed, run);
        if (!is_import_stream(stream)) continue;
        max_requested_run = std::max(max_requested_run, run.value_or(1));
        const std::uint64_t row_count = send_rows(stream);
        added_row_count += row_count;
        if (row_count > 0) stored_row_count = 0;
        ASSERT_LE(added_row_count, max_requested_run * summed.row_count);
        if (!run && seqs[stream] == summed.row_count && summed.destructive_change_count == 0) {
          ASSERT_EQ(added_row_count, max_requested_run * summed.row_count);
        }
      }
    }
  }
}

}  // namespace
}  // namespace epochgraph
