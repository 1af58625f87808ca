#include "sequencer/indexes/index_selector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/record.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;

constexpr ReplicatedProperty kFirst{LabelId(), PropertyId(0)};
constexpr ReplicatedProperty kSecond{LabelId(), PropertyId(1)};

class IndexSelectorTest : public testing::Test {
 protected:
  IndexSelectorTest() {
    catalog_.topology = {{{.id = ServerId(1), .is_storage = true}}, {{{ServerId(1)}}}};
    catalog_.schema.labels = {
        {"L", ScalarType::kInt, {{"a", ScalarType::kInt, true}, {"b", ScalarType::kInt, true}}}};
    catalog_.replicated_properties = {kFirst, kSecond};
  }

  // Records `statistics`, and applies proposals until there is none.
  void report_statistics(const IndexStatistics& statistics) {
    selector_.record_statistics(statistics);
    for (int count = 0; const auto next = selector_.propose_catalog(catalog_, 1000, now_);) {
      ASSERT_LT(++count, 4) << "the selection oscillates";
      catalog_ = next->promoted_property ? finish_promotion(*next) : *next;
    }
  }

  Catalog catalog_;
  IndexSelector selector_;
  MonotonicTime now_;
};

TEST_F(IndexSelectorTest, DemotesLargestUnreadIndexAndPromotesItOnceItFits) {
  report_statistics({.property = kFirst, .value_bytes = 400});
  report_statistics({.property = kSecond, .value_bytes = 700});
  report_statistics({.property = kSecond, .value_bytes = 590});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kFirst));
  report_statistics({.property = kSecond, .value_bytes = 300});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kFirst, kSecond));
}

TEST_F(IndexSelectorTest, GivesMemoryToIndexWithMoreReadsPerByte) {
  report_statistics({.property = kFirst, .value_bytes = 400});
  report_statistics({.property = kSecond, .value_bytes = 700, .read_count = 1000});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kSecond));
  now_ += 100s;
  report_statistics({.property = kSecond, .value_bytes = 700});
  report_statistics({.property = kFirst, .value_bytes = 400, .read_count = 500});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kFirst));
}

TEST_F(IndexSelectorTest, DemotesIndexWhileUpdatesOutweighReads) {
  constexpr std::uint64_t kCount = 3'000'000;
  report_statistics({.property = kFirst, .value_bytes = 9, .update_count = kCount});
  report_statistics(
      {.property = kSecond, .value_bytes = 9, .update_count = kCount, .read_count = kCount});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kSecond));
  now_ += 60s;
  report_statistics({.property = kFirst, .value_bytes = 9});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kSecond, kFirst));
}

TEST_F(IndexSelectorTest, KeepsIndexLocalForAnHourAfterAConditionalUpsert) {
  Record upsert{.operation = Operation::kUpsertNode,
                .node = {LabelId(), Scalar::make_int(1)},
                .properties = {{kFirst.property, Scalar::make_int(1)}}};
  std::string records;
  append_record(upsert, records);
  EXPECT_FALSE(selector_.demote_conditional_indexes(catalog_, records, now_));
  upsert.is_conditional = true;
  append_record(upsert, records);
  catalog_ = selector_.demote_conditional_indexes(catalog_, records, now_).value();
  now_ += 50min;
  EXPECT_FALSE(selector_.demote_conditional_indexes(catalog_, records, now_));
  now_ += 50min;
  report_statistics({.property = kFirst, .value_bytes = 9});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kSecond));
  now_ += 10min;
  report_statistics({.property = kFirst, .value_bytes = 9});
  EXPECT_THAT(catalog_.replicated_properties, ElementsAre(kSecond, kFirst));
}

}  // namespace
}  // namespace epochgraph
