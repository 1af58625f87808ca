#include "tools/import/import_streams.h"

#include <gmock/gmock.h>

#include "rpc/gateway_messages.h"

namespace epochgraph {
namespace {

// Clusters and backups keep these names and hashes.
TEST(ImportStreamsTest, RecordsKeepTheirFormat) {
  const NumberedRowHashes row = hash_numbered_row(
      {{"1"}, {"2"}}, R"({"seq":1,"from":{"id":1},"to":{"id":2},"id":7,"props":{"a":1}})");
  const NumberedFileRecord record{
      1, {2, 3, 4}, 5, 6, row.endpoint_hash, {row.cell_hash}, {row.event_hash}, {7, 8}, {9}};
  EXPECT_EQ(encode_stream_name(kNumberedFilePrefix, record),
            "import-rows-file-v1-AQIGCAUGhYvFyYuOJAGN7aWsuvATAbq_6bf5lB0CBwgBCQ");
  EXPECT_EQ(encode_stream_name("-", std::vector<EdgeIdRange>{{2, 3, 4}}), "-AQIGCA");
  EXPECT_EQ(encode_stream_name(kFilePeriodPrefix, FilePeriodRecord{{2, 3, 4}, {{5, 6, 7}}}),
            "import-rows-period-v1-AgYIAQUMDg");
}

TEST(ImportStreamsTest, LargestFileRecordFitsInAStreamName) {
  RowSample sample;
  for (std::uint64_t index = 1; index < 100; ++index)
    sample.add_row({0, (1ULL << 48) - index, (1ULL << 48) - index});
  const NumberedFileRecord record{UINT64_MAX,
                                  {UINT32_MAX, INT64_MAX, INT64_MAX},
                                  UINT32_MAX,
                                  UINT32_MAX,
                                  UINT64_MAX,
                                  sample.cell_hashes.get_hashes(),
                                  sample.event_hashes.get_hashes(),
                                  sample.head_hashes,
                                  sample.tail_hashes};
  EXPECT_LE(encode_stream_name(kNumberedFilePrefix, record).size(), kMaxStreamNameBytes);
  const FilePeriodRecord period{record.numbers, std::vector<TimestampRange>(8, {UINT32_MAX})};
  EXPECT_LE(encode_stream_name(kFilePeriodPrefix, period).size(), kMaxStreamNameBytes);
}

}  // namespace
}  // namespace epochgraph
