#include "base/query_isolation.h"

#include <gtest/gtest.h>

#include <new>

namespace epochgraph {
namespace {

class QueryIsolationTest : public testing::Test {
 protected:
  QueryIsolationTest() {
    enable_query_isolation([] { return std::uint64_t{100} << 20; });
  }
  ~QueryIsolationTest() override { enable_query_isolation(nullptr); }
};

TEST_F(QueryIsolationTest, ExceptionsAndFailedChecksBecomeErrors) {
  EXPECT_EQ(run_isolated([] { throw std::bad_alloc(); }).get_error().code,
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(run_isolated([] { GRAPH_CHECK(false, "row {}", 7); }).get_error().code,
            ErrorCode::kInternal);
  EXPECT_EQ(isolation_internal::scope_depth, 0);
}

TEST_F(QueryIsolationTest, GrowthBeyondTheSpareMemoryIsRefused) {
  EXPECT_TRUE(run_isolated([] { require_spare_memory(60 << 20, 30 << 20); }));
  EXPECT_EQ(run_isolated([] { require_spare_memory(80 << 20, 30 << 20); }).get_error().code,
            ErrorCode::kThrottled);
  EXPECT_NO_THROW(require_spare_memory(200 << 20));
}

}  // namespace
}  // namespace epochgraph
