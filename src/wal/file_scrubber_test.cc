#include "wal/file_scrubber.h"

#include <gtest/gtest.h>

#include "simulator/file_damage.h"
#include "simulator/simulator.h"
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

bool is_first_segment_intact(WriteAheadLog& wal) {
  for (FrameCursor cursor;;) {
    const auto next_cursor = wal.verify_segment(1, cursor, 1);
    if (!next_cursor || !*next_cursor) return next_cursor.is_ok();
    cursor = **next_cursor;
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
  EXPECT_TRUE(is_first_segment_intact(**wal));
  ASSERT_TRUE(write_checked_file(disk, "/data/file", {"EGTESTXX"}, records[0]));
  EXPECT_TRUE(is_chunk_file_intact(disk, "/data/file"));
}

TEST(FileVerificationTest, FindsEveryChangedByteOfASegment) {
  SimulatedDisk disk;
  const auto wal = WriteAheadLog::open_directory(disk, "/data", {});
  const std::vector<std::string> records{"first", std::string(300, 'x')};
  for (const std::uint64_t index : {1, 3}) ASSERT_TRUE((*wal)->append_records(index, records));
  for (std::size_t offset = 0; offset < (*wal)->get_byte_count(); ++offset) {
    ASSERT_TRUE(is_first_segment_intact(**wal));
    ASSERT_TRUE(flip_file_bit(disk, ".wal", offset));
    EXPECT_FALSE(is_first_segment_intact(**wal)) << offset;
    ASSERT_TRUE(flip_file_bit(disk, ".wal", offset));
  }
}

TEST(FileScrubberTest, ReadsALargeSegmentInSlices) {
  constexpr int kSliceCount = 8;
  Simulator simulator(1);
  SimulatedServer& server = simulator.add_server(ServerId(1), make_initial_catalog({}));
  EventLoop& loop = server.start_process().loop;
  const auto wal = WriteAheadLog::open_directory(server.disk, "/data", {.segment_bytes = 64 << 20});
  const std::vector<std::string> records{std::string(FileScrubber::kSliceBytes, 'x')};
  for (int index = 1; index <= kSliceCount; ++index)
    ASSERT_TRUE((*wal)->append_records(index, records));
  ASSERT_TRUE(flip_file_bit(server.disk, ".wal", (*wal)->get_byte_count() - 1));
  bool is_damaged = false;
  const MonotonicTime pass_start_time = loop.get_time() + FileScrubber::kMinPassInterval;
  FileScrubber scrubber(loop, server.disk,
                        {[&] { return wal->get(); }, [] { return std::vector<std::string>(); },
                         [&](const Error&, bool is_in_wal) { is_damaged = is_in_wal; }});
  ASSERT_TRUE(simulator.scheduler.run_until([&] { return is_damaged; }, 31s));
  EXPECT_GE(loop.get_time() - pass_start_time,
            250ms + (kSliceCount - 1) * FileScrubber::kSliceInterval);
}

}  // namespace
}  // namespace epochgraph
