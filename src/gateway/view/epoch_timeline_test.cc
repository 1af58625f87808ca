#include "gateway/view/epoch_timeline.h"

#include <gmock/gmock.h>

namespace epochgraph {
namespace {

TEST(RecentStreamsTest, ListsAllStreamsOrThoseThatAdvancedLast) {
  FeedUpdate update{.base = EpochSummary{Epoch(1), 1, {{"a", 1}, {"b", 1}, {"c", 1}}, Catalog()},
                    .previous_epoch = Epoch(1)};
  for (const char* stream : {"a", "new", "c", "c"}) {
    const Epoch epoch(update.epochs.size() + 2);
    update.epochs.push_back({epoch, 1, {{stream, epoch.value}}});
  }
  EpochTimeline timeline(nullptr);
  ASSERT_TRUE(timeline.apply_update(update, {}));
  const auto has_name = [](const char* name) { return testing::Pointee(testing::Key(name)); };
  EXPECT_THAT(timeline.list_recent_streams(4), testing::SizeIs(4));
  EXPECT_THAT(timeline.list_recent_streams(2),
              testing::ElementsAre(has_name("c"), has_name("new")));
}

TEST(RecentStreamsTest, ListsStreamsThatAdvancedBeforeTheHorizon) {
  FeedUpdate update{.base = EpochSummary{Epoch(1), 1, {{"c", 1}}, Catalog()},
                    .previous_epoch = Epoch(1)};
  update.epochs = {{Epoch(2), 1, {{"a", 1}, {"b", 1}}}, {Epoch(3), 1}};
  update.closed_epoch = update.saved_epoch = update.horizon = Epoch(3);
  EpochTimeline timeline(nullptr);
  ASSERT_TRUE(timeline.apply_update(update, {}));
  EXPECT_THAT(timeline.list_recent_streams(2),
              testing::ElementsAre(testing::Pointee(testing::Key("a")),
                                   testing::Pointee(testing::Key("b"))));
}

}  // namespace
}  // namespace epochgraph
