// The verification steps of FileScrubber.
#include <gtest/gtest.h>

#include "simulator/file_damage.h"
#include "wal/chunk_file.h"
#include "wal/write_ahead_log.h"

namespace epochgraph {
namespace {

bool is_chunk_file_intact(SimulatedDisk& disk, const std::string& path) {
  for (std::uint64_t offset = 0;;) {
    const auto next_offset = verify_chunks(disk, path, offset, 1);
    if (!next_offset || !*next_offset) return next_offset.is_ok();
    offset = **next_offset;
  }
}

TEST(FileVerificationTest, FindsEveryChangedByteOfAChunkFile) {
  SimulatedDisk disk;
  ASSERT_TRUE(disk.create_directories("/data"));
  const auto writer = ChunkFileWriter::create_file(disk, "/data/file", {"EGTESTXX"});
  for (const std::size_t size : {0, 5, 300})
    ASSERT_TRUE((*writer)->append_chunk(std::string(size, 'x')));
  ASSERT_TRUE((*writer)->commit_file());
  for (std::size_t offset = 0; offset < (*writer)->get_byte_count(); ++offset) {
    ASSERT_TRUE(is_chunk_file_intact(disk, "/data/file"));
    ASSERT_TRUE(flip_file_bit(disk, "file", offset));
    EXPECT_FALSE(is_chunk_file_intact(disk, "/data/file")) << offset;
    ASSERT_TRUE(flip_file_bit(disk, "file", offset));
  }
  EXPECT_FALSE(is_chunk_file_intact(disk, "/data/missing"));
}

TEST(FileVerificationTest, AcceptsPartsThatNeedSeveralReads) {
  const std::vector<std::string> records{std::string(1 << 20, 'x')};
  SimulatedDisk disk;
  const auto wal = WriteAheadLog::open_directory(disk, "/data", {});
  ASSERT_TRUE((*wal)->append_records(1, records));
  EXPECT_TRUE((*wal)->verify_segment(1));
  ASSERT_TRUE(write_checked_file(disk, "/data/file", {"EGTESTXX"}, records[0]));
  EXPECT_TRUE(is_chunk_file_intact(disk, "/data/file"));
}

TEST(FileVerificationTest, FindsEveryChangedByteOfASegment) {
  SimulatedDisk disk;
  const auto wal = WriteAheadLog::open_directory(disk, "/data", {});
  const std::vector<std::string> records{"first", std::string(300, 'x')};
  for (const std::uint64_t index : {1, 3}) ASSERT_TRUE((*wal)->append_records(index, records));
  for (std::size_t offset = 0; offset < (*wal)->get_byte_count(); ++offset) {
    ASSERT_TRUE((*wal)->verify_segment(1));
    ASSERT_TRUE(flip_file_bit(disk, ".wal", offset));
    EXPECT_FALSE((*wal)->verify_segment(1)) << offset;
    ASSERT_TRUE(flip_file_bit(disk, ".wal", offset));
  }
}

}  // namespace
}  // namespace epochgraph
