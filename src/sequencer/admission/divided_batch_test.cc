#include "sequencer/admission/divided_batch.h"

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kEventCount = 20'000;

AdmittedBatch make_backfill() {
  return {.stream = "s",
          .last_position = kEventCount,
          .records = make_records(1, kEventCount),
          .priority = IngestPriority::kBackfill};
}

TEST(DividedBatchTest, PartsEndAtThePositionsOfTheirLastEvents) {
  DividedBatch batch(make_backfill());
  std::int64_t position = 0;
  while (!batch.is_finished()) {
    const AdmittedBatch part = batch.take_part(kBackfillPartBytes);
    const auto last_position = static_cast<std::int64_t>(part.last_position);
    EXPECT_LE(part.records.size(), kBackfillPartBytes * 3 / 2);
    EXPECT_TRUE(part.records == make_records(position + 1, last_position));
    position = last_position;
  }
  EXPECT_EQ(position, kEventCount);
}

TEST(DividedBatchTest, AtomicBatchesStayWhole) {
  std::vector<AdmittedBatch> batches(4, make_backfill());
  // A live batch can become the next one of a stream that is queued as backfill.
  batches[0].priority = IngestPriority::kLive;
  batches[1].kind = StreamKind::kOffset;
  batches[2].metadata.push_back({"key", "value"});
  batches[3].condition = {"key"};
  for (const AdmittedBatch& atomic : batches) {
    DividedBatch batch(atomic);
    EXPECT_EQ(batch.take_part(kBackfillPartBytes).records.size(), atomic.records.size());
    EXPECT_TRUE(batch.is_finished());
  }
}

}  // namespace
}  // namespace epochgraph
