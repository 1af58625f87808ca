#include "wal/write_ahead_log.h"

#include <gtest/gtest.h>

#include <map>

#include "simulator/simulated_disk.h"

namespace epochgraph {
namespace {

using RecordMap = std::map<std::uint64_t, std::string>;

class WriteAheadLogTest : public testing::Test {
 protected:
  Status reopen_log(std::uint64_t segment_bytes = 20'000) {
    log_.reset();
    auto log = WriteAheadLog::open_directory(disk_, "/log", {segment_bytes, ++open_count_});
    RETURN_IF_ERROR(log);
    log_ = *std::move(log);
    return {};
  }

  void append_numbered_records(int record_count, std::size_t record_bytes) {
    for (int count = 0; count < record_count; ++count) {
      std::string record = fmt::format("<record {}>", log_->get_next_index());
      record.resize(record_bytes, '.');
      ASSERT_TRUE(log_->append_records(log_->get_next_index(), {&record, 1}));
    }
  }

  RecordMap read_all_records() {
    RecordMap records;
    for (std::uint64_t index = log_->get_first_index(); index < log_->get_next_index();) {
      Result<std::vector<std::string>> batch = log_->read_records(index, 30'000);
      for (std::string& record : *batch) records[index++] = std::move(record);
    }
    return records;
  }

  void corrupt_text(std::string_view text) {
    log_.reset();
    SimulatedDisk::Image image = disk_.take_image();
    for (auto& [path, contents] : image.files) {
      if (const std::size_t offset = contents.find(text); offset != std::string::npos) {
        contents[offset] ^= 1;
      }
    }
    disk_.restore_image(image);
  }

  SimulatedDisk disk_;
  std::unique_ptr<WriteAheadLog> log_;
  std::uint64_t open_count_ = 0;
};

TEST_F(WriteAheadLogTest, WritesLargeRecordsWithoutCopyingThem) {
  ASSERT_TRUE(reopen_log());
  const std::string large(kMaxCopiedRecordBytes + 1, 'x');
  ASSERT_TRUE(log_->append_records(1, std::vector<std::string>{"a", large, "c"}));
  ASSERT_TRUE(log_->append_records(4, std::vector<std::string>{large}));
  const RecordMap expected{{1, "a"}, {2, large}, {3, "c"}, {4, large}};
  EXPECT_TRUE(read_all_records() == expected);
  ASSERT_TRUE(reopen_log());
  EXPECT_TRUE(read_all_records() == expected);
}

TEST_F(WriteAheadLogTest, ReplacesSuffixAndResets) {
  ASSERT_TRUE(reopen_log());
  ASSERT_TRUE(log_->append_records(1, std::vector<std::string>{"a", "", "c"}));
  ASSERT_TRUE(log_->append_records(3, std::vector<std::string>{"x", "y"}));
  ASSERT_TRUE(log_->append_records(4, {}));
  ASSERT_TRUE(reopen_log());
  EXPECT_EQ(read_all_records(), (RecordMap{{1, "a"}, {2, ""}, {3, "x"}}));
  EXPECT_EQ(log_->read_records(4, 1).get_error().code, ErrorCode::kNotFound);

  ASSERT_TRUE(log_->reset_to(2));
  ASSERT_TRUE(reopen_log());
  EXPECT_EQ(log_->get_first_index(), 2U);
  EXPECT_EQ(log_->get_next_index(), 2U);
}

TEST_F(WriteAheadLogTest, LimitsReadSizeButReturnsOneRecord) {
  ASSERT_TRUE(reopen_log());
  append_numbered_records(5, 100);
  EXPECT_EQ(log_->read_records(1, 1)->size(), 1U);
  EXPECT_EQ(log_->read_records(1, 299)->size(), 2U);
}

TEST_F(WriteAheadLogTest, DropsInvalidLastFrame) {
  ASSERT_TRUE(reopen_log());
  append_numbered_records(3, 100);
  corrupt_text("<record 3>");
  ASSERT_TRUE(reopen_log());
  EXPECT_EQ(log_->get_next_index(), 3U);
}

TEST_F(WriteAheadLogTest, ReportsCorruptionOfEveryEarlierRecord) {
  ASSERT_TRUE(reopen_log());
  append_numbered_records(12, 5000);
  const SimulatedDisk::Image intact_image = disk_.take_image();
  for (int index = 1; index < 12; ++index) {
    log_.reset();
    disk_.restore_image(intact_image);
    corrupt_text(fmt::format("<record {}>", index));
    const Status status = reopen_log();
    ASSERT_FALSE(status) << "index " << index;
    EXPECT_EQ(status.get_error().code, ErrorCode::kDataLoss);
  }
  ASSERT_TRUE(WriteAheadLog::remove_files(disk_, "/log"));
  ASSERT_TRUE(reopen_log());
  EXPECT_EQ(log_->get_next_index(), 1U);
}

TEST_F(WriteAheadLogTest, ReportsMissingSegment) {
  ASSERT_TRUE(reopen_log());
  append_numbered_records(12, 5000);
  ASSERT_TRUE(disk_.remove_file("/log/0000000000000002.wal"));
  EXPECT_EQ(reopen_log().get_error().code, ErrorCode::kDataLoss);
}

TEST_F(WriteAheadLogTest, ReusesTrimmedSegments) {
  ASSERT_TRUE(reopen_log());
  for (int round = 0; round < 50; ++round) {
    append_numbered_records(10, 3000);
    ASSERT_TRUE(log_->trim_prefix(log_->get_next_index() - 5));
    EXPECT_LE(log_->get_first_index(), log_->get_next_index() - 5);
  }
  EXPECT_LE(disk_.list_directory("/log")->size(), 5U);
  const RecordMap expected = read_all_records();
  ASSERT_TRUE(reopen_log());
  EXPECT_EQ(read_all_records(), expected);
}

// Every operation may be interrupted at any system call. The log must then equal the model before
// or after that operation, from the trimmed index on.
TEST_F(WriteAheadLogTest, KeepsAcknowledgedRecordsAcrossPowerLosses) {
  Random random(7);
  RecordMap model;
  std::uint64_t next_index = 1;
  std::uint64_t trimmed_index = 1;
  for (int crash_count = 0; crash_count < 1500; ++crash_count) {
    RecordMap attempted = model;
    std::uint64_t attempted_next_index = next_index;
    disk_.fail_after(random.draw_index(40));
    for (Status status = reopen_log(); status;) {
      model = attempted;
      next_index = attempted_next_index;
      const std::uint64_t choice = random.draw_index(20);
      const std::uint64_t index = trimmed_index + random.draw_index(next_index - trimmed_index + 1);
      if (choice == 0) {
        attempted.clear();
        attempted_next_index = next_index + random.draw_index(3);
        status = log_->reset_to(attempted_next_index);
        if (status) trimmed_index = attempted_next_index;
      } else if (choice < 4) {
        trimmed_index = index;
        status = log_->trim_prefix(index);
      } else if (choice < 6) {
        status = log_->prepare_spare_segment();
      } else {
        const std::uint64_t first_index = choice < 8 ? index : next_index;
        attempted.erase(attempted.lower_bound(first_index), attempted.end());
        attempted_next_index = first_index;
        std::vector<std::string> records(random.draw_index(4));
        for (std::string& record : records) {
          record.assign(random.draw_index(9000), static_cast<char>(random.draw_index(256)));
          attempted[attempted_next_index++] = record;
        }
        status = log_->append_records(first_index, records);
      }
    }
    log_.reset();
    disk_.clear_failure();
    disk_.lose_unsynced_writes(random);
    const Status status = reopen_log();
    ASSERT_TRUE(status) << status.get_error().message;

    RecordMap actual = read_all_records();
    for (RecordMap* records : {&actual, &model, &attempted}) {
      records->erase(records->begin(), records->lower_bound(trimmed_index));
    }
    ASSERT_TRUE((actual == model && log_->get_next_index() == next_index) ||
                (actual == attempted && log_->get_next_index() == attempted_next_index))
        << "crash " << crash_count;
    model = actual;
    next_index = log_->get_next_index();
    trimmed_index = std::max(trimmed_index, log_->get_first_index());
  }
}

}  // namespace
}  // namespace epochgraph
