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

ReplicatedState make_state() {
  Catalog catalog;
  catalog.cluster_version = kFourthClusterVersion;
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

}  // namespace
}  // namespace epochgraph
