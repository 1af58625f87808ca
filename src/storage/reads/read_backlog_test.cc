#include "storage/reads/read_backlog.h"

#include <gtest/gtest.h>

#include <map>

namespace epochgraph::storage {
namespace {

TEST(ReadBacklogTest, QueryTextsGetEqualWorkAndKeepTheirOrder) {
  constexpr std::int64_t kTurnWork = 100;
  // A payload's first bytes stand for its query text.
  const std::map<std::string, std::int64_t> read_costs{{std::string(20, 'a'), 10},
                                                       {std::string(20, 'b'), 5 * kTurnWork}};
  ReadBacklog backlog(kTurnWork);
  for (std::uint64_t id = 0; id < 1000; ++id) {
    for (const auto& [payload, cost] : read_costs) {
      ASSERT_TRUE(backlog.try_push_read(
          {.sender = ServerId(payload[0]), .request = {.request_id = id, .payload = payload}}));
    }
  }
  std::map<std::string, std::uint64_t> read_counts;
  for (int count = 0; count < 510; ++count) {
    StoredRead stored = backlog.pop_read().value();
    EXPECT_EQ(stored.read.request.request_id, read_counts[stored.payload]++);
    backlog.charge_work(stored.bind_payload(), read_costs.at(stored.payload));
  }
  EXPECT_EQ(read_counts[std::string(20, 'a')], 500U);
  EXPECT_EQ(read_counts[std::string(20, 'b')], 10U);
  EXPECT_EQ(backlog.get_read_count(), 1490U);
}

TEST(ReadBacklogTest, RepeatedReadRunsOnceAndCancelledReadNever) {
  ReadBacklog backlog(100);
  for (const std::uint64_t id : {1, 2, 3, 1, 2, 3, 1})
    ASSERT_TRUE(backlog.try_push_read({.request = {.request_id = id}}));
  backlog.cancel_read(ServerId(), 2);
  std::vector<std::uint64_t> ids;
  while (!backlog.is_empty()) {
    if (const auto stored = backlog.pop_read()) ids.push_back(stored->read.request.request_id);
  }
  EXPECT_EQ(ids, (std::vector<std::uint64_t>{1, 3}));
  // The reply may have been lost.
  ASSERT_TRUE(backlog.try_push_read({.request = {.request_id = 1}}));
  EXPECT_TRUE(backlog.pop_read());
}

}  // namespace
}  // namespace epochgraph::storage
