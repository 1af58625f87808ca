#include "storage/load/run_file.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "simulator/simulated_disk.h"

namespace epochgraph::storage {
namespace {

constexpr const char* kPath = "/runs/1-0";

std::string make_piece(std::uint64_t run_number, std::size_t bucket) {
  return bucket % 3 == 1 ? "" : fmt::format("{:100}/{}", run_number, bucket);
}

std::vector<OwnedRunPart> make_parts(std::initializer_list<std::uint64_t> run_numbers) {
  std::vector<OwnedRunPart> parts;
  for (const std::uint64_t number : run_numbers) {
    OwnedRunPart& part = parts.emplace_back(OwnedRunPart{{{.number = number}}});
    for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket)
      append_run_piece(make_piece(number, bucket), part.header, part.bytes);
  }
  return parts;
}

void expect_runs(const RunFile& file, const std::vector<std::uint64_t>& run_numbers) {
  EXPECT_EQ(file.list_headers().size(), run_numbers.size());
  for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket) {
    std::vector<std::pair<std::uint64_t, std::string>> expected;
    for (const std::uint64_t number : run_numbers) {
      if (std::string piece = make_piece(number, bucket); !piece.empty())
        expected.emplace_back(number, std::move(piece));
    }
    const LoadedBucket loaded = get_or_throw(file.read_bucket(bucket));
    std::vector<std::pair<std::uint64_t, std::string>> actual;
    actual.reserve(loaded.pieces.size());
    for (const auto& [number, bytes] : loaded.pieces) actual.emplace_back(number, bytes);
    ASSERT_EQ(actual, expected) << "bucket " << bucket;
  }
}

class RunFileTest : public testing::Test {
 protected:
  std::shared_ptr<RunFile> open_file() { return get_or_throw(RunFile::open_file(disk_, kPath)); }

  SimulatedDisk disk_;
};

TEST_F(RunFileTest, ReadsBucketsInRunOrderAndPartsAsWritten) {
  ASSERT_TRUE(open_file()->append_segment(make_parts({9, 2})));
  ASSERT_TRUE(open_file()->append_segment(make_parts({5})));
  const auto file = open_file();
  expect_runs(*file, {2, 5, 9});
  const auto parts = get_or_throw(file->read_parts(std::vector<std::uint64_t>{9}, 1));
  ASSERT_EQ(parts.size(), 1U);
  EXPECT_EQ(parts[0].bytes, make_parts({2})[0].bytes);
}

TEST_F(RunFileTest, ReadsOnlyThePartsThatFitInMemory) {
  const auto file = open_file();
  ASSERT_TRUE(file->append_segment(make_parts({1, 2, 3})));
  std::uint64_t spare_bytes = 2 * make_parts({1})[0].bytes.size();
  const auto may_read = [&](std::uint64_t byte_count) {
    if (byte_count > spare_bytes) return false;
    spare_bytes -= byte_count;
    return true;
  };
  EXPECT_EQ(get_or_throw(file->read_parts({}, SIZE_MAX, may_read)).size(), 2U);
  EXPECT_EQ(file->read_parts({}, SIZE_MAX, may_read).get_error().code, ErrorCode::kThrottled);
}

TEST_F(RunFileTest, SegmentOfVersion1IsUnchanged) {
  std::vector<OwnedRunPart> parts{{{{.number = 1, .checksum = 2, .row_count = 3}}}};
  for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket)
    append_run_piece(bucket == 0 ? "piece" : "", parts[0].header, parts[0].bytes);
  ASSERT_TRUE(open_file()->append_segment(parts));
  EXPECT_EQ(absl::BytesToHexString(disk_.take_image().files.at(kPath)),
            "0100000000000000860000000000000033748c4e72d6c51201010203800109" +
                std::string(2 * (kLoadBucketCount - 1), '0') + "7069656365f3ceda0c");
}

TEST_F(RunFileTest, KeepsAnUnsyncedSegmentWholeOrNotAtAll) {
  int lost_count = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    disk_.restore_image({});
    {
      const auto file = open_file();
      ASSERT_TRUE(file->append_segment(make_parts({1})));
      disk_.fail_after(1);
      ASSERT_FALSE(file->append_segment(make_parts({2})));
    }
    disk_.clear_failure();
    Random random(seed);
    disk_.lose_unsynced_writes(random);
    if (const auto file = open_file(); file->list_headers().size() == 1) {
      ++lost_count;
      ASSERT_TRUE(file->append_segment(make_parts({2})));
    }
    expect_runs(*open_file(), {1, 2});
  }
  EXPECT_GT(lost_count, 0);
}

TEST_F(RunFileTest, SegmentIsDurableIfItIsFoundAfterAFailedSync) {
  ASSERT_TRUE(open_file()->append_segment(make_parts({1})));
  {
    const auto file = open_file();
    disk_.fail_after(1);
    ASSERT_FALSE(file->append_segment(make_parts({2, 3, 4, 5})));
  }
  disk_.clear_failure();
  expect_runs(*open_file(), {1, 2, 3, 4, 5});
  Random random(1);
  disk_.lose_unsynced_writes(random);
  expect_runs(*open_file(), {1, 2, 3, 4, 5});
}

TEST_F(RunFileTest, AppendsAgainAfterAFullDisk) {
  const auto file = open_file();
  disk_.set_capacity(1000);
  EXPECT_TRUE(is_disk_full(file->append_segment(make_parts({1, 2})).get_error()));
  disk_.set_capacity(std::nullopt);
  ASSERT_TRUE(file->append_segment(make_parts({2})));
  expect_runs(*open_file(), {2});
}

TEST_F(RunFileTest, ReportsACorruptPiece) {
  ASSERT_TRUE(open_file()->append_segment(make_parts({1})));
  ASSERT_TRUE(open_file()->append_segment(make_parts({2})));
  SimulatedDisk::Image image = disk_.take_image();
  std::string& bytes = image.files.at(kPath);
  bytes[bytes.find(make_piece(1, 6))] ^= 1;
  disk_.restore_image(image);
  EXPECT_EQ(open_file()->read_bucket(6).get_error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(open_file()->read_parts({}, 1).get_error().code, ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace epochgraph::storage
