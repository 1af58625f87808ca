#include "sequencer/requests/request_ids.h"

#include <gtest/gtest.h>

#include "sequencer/log/epoch_history.h"

namespace epochgraph {
namespace {

format::StoredRequestGroup make_group(TimestampMs time, std::uint32_t first, std::uint32_t count) {
  format::StoredRequestGroup group{time};
  for (std::uint32_t number = first; number < first + count; ++number)
    group.ids.push_back({{number, 1, 2}, number, number});
  return group;
}

TEST(RequestIdsTest, RemembersAnIdWhileItsTimeIsAccepted) {
  RequestIdLog log;
  RequestIdIndex index;
  log.append_group(make_group(1000, 0, 300));
  log.append_group(make_group(2000, 300, 300));
  const auto advance_time = [&](TimestampMs epoch_time) {
    log.discard_expired_groups(epoch_time);
    index.update_from(log);
  };
  advance_time(1000 + kRequestTimeToleranceMs);
  ASSERT_NE(index.find_id({7, 1, 2}), nullptr);
  EXPECT_EQ(index.find_id({7, 1, 2})->position, 7U);
  EXPECT_EQ(index.find_id({7, 1, 3}), nullptr);
  advance_time(1001 + kRequestTimeToleranceMs);
  EXPECT_EQ(index.find_id({7, 1, 2}), nullptr);
  EXPECT_NE(index.find_id({307, 1, 2}), nullptr);
  EXPECT_EQ(log.get_id_count(), 300U);
  advance_time(2001 + kRequestTimeToleranceMs);
  EXPECT_EQ(index.find_id({307, 1, 2}), nullptr);
  EXPECT_FALSE(log.find_max_request_time());
}

TEST(RequestIdsTest, IdsAheadOfEpochTimeStayWithinTheLimits) {
  constexpr TimestampMs kGapMs = 1'000'000'000;
  constexpr std::uint32_t kGroupCount = 2 * RequestIdLog::kMaxSpareGroupCount;
  RequestIdLog log;
  RequestIdIndex index;
  for (std::uint32_t number = 1; number <= kGroupCount; ++number) {
    const RequestClocks clocks{number * TimestampMs{10}, number * TimestampMs{10} + kGapMs};
    log.discard_expired_groups(clocks.epoch_time, log.find_forgettable_position(clocks));
    log.append_group(make_group(*clocks.wall_time, 2 * number, 1), RequestClock::kWallTime);
    log.append_group(make_group(clocks.epoch_time, 2 * number + 1, 1), RequestClock::kEpochTime);
    index.update_from(log);
  }
  EXPECT_EQ(log.get_groups(RequestClock::kWallTime).size(), RequestIdLog::kMaxSpareGroupCount + 1);
  for (std::uint32_t number = 1; number <= kGroupCount; ++number) {
    const TimestampMs time = number * TimestampMs{10};
    for (const auto& [key, request_time] :
         {std::pair(2 * number, time + kGapMs), std::pair(2 * number + 1, time)}) {
      ASSERT_NE(index.find_id({key, 1, 2}) != nullptr,
                log.get_forgotten_times().find_range(request_time).has_value());
    }
  }
}

TEST(RequestTimeSetTest, MergingKeepsEveryTimeAndAddsNoCurrentOne) {
  constexpr TimestampMs kEpochTime = 15;
  RequestTimeSet times;
  for (TimestampMs time = 0; time < 1000; time += 10) times.add_range({time, time + 1}, kEpochTime);
  times.add_range({-20, -19}, kEpochTime);
  EXPECT_EQ(times.get_ranges().size(), RequestTimeSet::kMaxRangeCount);
  times = RequestTimeSet::parse_ranges(times.format_ranges());
  for (TimestampMs time = 0; time < 1000; time += 10) EXPECT_TRUE(times.find_range(time + 1));
  for (const TimestampMs time : {TimestampMs{-18}, kEpochTime, TimestampMs{992}})
    EXPECT_FALSE(times.find_range(time));
}

TEST(RequestTimeSetTest, ReadsTheBoundOfAnEarlierBackup) {
  const RequestTimeSet times = RequestTimeSet::parse_ranges("1000");
  EXPECT_TRUE(times.find_range(kMinTimestampMs) && times.find_range(1000));
  EXPECT_FALSE(times.find_range(1001));
}

ReplicatedState make_state(ClusterVersion version = kFourthClusterVersion) {
  Catalog catalog;
  catalog.cluster_version = version;
  return {.catalog = std::make_shared<const Catalog>(std::move(catalog))};
}

TEST(RequestIdsTest, SnapshotKeepsTheIds) {
  ReplicatedState state = make_state();
  for (std::uint32_t index = 0; index < 200; ++index)
    state.request_ids.append_group(make_group(index, index * 1000, 1000));
  const std::string bytes = encode_to_string(state);
  for (const std::size_t part_size : {bytes.size(), std::size_t{4099}}) {
    std::string_view remaining = bytes;
    const Result<ReplicatedState> decoded =
        ReplicatedState::decode_in_parts([&]() -> Result<std::optional<std::string>> {
          if (remaining.empty()) return std::optional<std::string>();
          const std::string_view part = remaining.substr(0, part_size);
          remaining.remove_prefix(part.size());
          return std::optional<std::string>(part);
        });
    ASSERT_TRUE(decoded) << decoded.get_error().message;
    EXPECT_EQ(decoded->request_ids.get_id_count(), 200'000U);
    EXPECT_TRUE(encode_to_string(*decoded) == bytes);
  }
  EXPECT_EQ(decode_from_string<ReplicatedState>(bytes)->request_ids.find_max_request_time(), 199);
  EXPECT_FALSE(decode_from_string<ReplicatedState>(bytes.substr(0, bytes.size() - 1)));
}

TEST(RequestIdsTest, UntrimmedHistoryReleasesExpiredIds) {
  EpochHistory history(5000, std::uint64_t{1} << 30);
  history.reset_to(0, make_state(), {});
  for (std::uint32_t second = 1; second <= 150; ++second) {
    EpochEntry entry{Epoch(second), second * TimestampMs{1000}};
    entry.request_group = make_group(entry.timestamp, second, 1);
    ASSERT_TRUE(history.apply_entry(encode_to_string(entry), {}));
  }
  EXPECT_EQ(history.get_state().request_ids.get_id_count(), 31U);
  EXPECT_EQ(history.find_trim_point(80)->state->request_ids.get_id_count(), 0U);
  EXPECT_EQ(history.find_trim_point(125)->state->request_ids.get_id_count(), 31U);
}

TEST(RequestIdsTest, TrimPointAccountsForEveryRequest) {
  constexpr TimestampMs kGapMs = 3'600'000;
  EpochHistory history(5000, std::uint64_t{1} << 30);
  history.reset_to(0, make_state(kFifthClusterVersion), {});
  for (std::uint32_t second = 1; second <= 150; ++second) {
    EpochEntry entry{Epoch(second), second * TimestampMs{1000}};
    entry.wall_time_requests = {make_group(entry.timestamp + kGapMs, second, 1), second / 10};
    ASSERT_TRUE(history.apply_entry(encode_to_string(entry), {}));
  }
  const ReplicatedState state = get_or_throw(
      decode_from_string<ReplicatedState>(encode_to_string(*history.find_trim_point(80)->state)));
  EXPECT_EQ(state.request_ids.get_groups(RequestClock::kWallTime).size(), 65U);
  EXPECT_EQ(state.request_ids.get_forgotten_times().format_ranges(), "3541000:3615000");
  EXPECT_EQ(state.make_backup_request_time()->value, "3541000:3680000");
}

}  // namespace
}  // namespace epochgraph
