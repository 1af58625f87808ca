#include "tools/backup/spilling_memory_resource.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

namespace epochgraph {
namespace {

TEST(SpillingMemoryResourceTest, KeepsContentsBeyondTheBudgetWithOrWithoutFiles) {
  for (const std::string& directory : {testing::TempDir(), std::string("/dev/null/missing")}) {
    SpillingMemoryResource resource(100'000, directory);
    std::pmr::vector<std::uint64_t> values(&resource);
    for (std::uint64_t value = 1; value <= 100'000; ++value) values.push_back(value);
    EXPECT_EQ(std::reduce(values.begin(), values.end()), 5'000'050'000U);
  }
}

}  // namespace
}  // namespace epochgraph
