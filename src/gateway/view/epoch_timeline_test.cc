#include "gateway/view/epoch_timeline.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "gateway/view/restore_state.h"
#include "rpc/metadata/command_history.h"

namespace epochgraph {
namespace {

TEST(UnrecordedCommandsTest, CompletionOfARestoreChangesEverySubject) {
  Catalog catalog;
  catalog.cluster_version = kFourthClusterVersion;
  UnrecordedCommands commands;
  commands.record_epoch(catalog, {Epoch(5), 1, {{"orders", 1}}});
  EXPECT_TRUE(commands.check_subject(kSchemaSubject, Epoch(4)));
  commands.record_epoch(catalog, {Epoch(7), 1, {{std::string(kRestoreCompletionStream), 1}}});
  for (const std::string_view subject : {kSchemaSubject, std::string_view("source/command/s")}) {
    EXPECT_FALSE(commands.check_subject(subject, Epoch(6)));
    EXPECT_TRUE(commands.check_subject(subject, Epoch(7)));
  }
}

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

TEST(TimelineViewTest, ViewsShareTheEntriesOfAStall) {
  EpochTimeline timeline(nullptr);
  ASSERT_TRUE(timeline.apply_update(
      {.base = EpochSummary{Epoch(1), 1, {}, Catalog()}, .previous_epoch = Epoch(1)}, {}));
  TimelineView view(nullptr);
  constexpr std::uint64_t kEpochCount = 200;
  for (std::uint64_t epoch = 2; epoch <= kEpochCount; ++epoch) {
    FeedUpdate update{.previous_epoch = Epoch(epoch - 1)};
    update.epochs = {{Epoch(epoch), 1}};
    ASSERT_TRUE(timeline.apply_update(update, {}));
    // Exports have 0, 1 or 2 entries.
    for (std::uint64_t count = 0; count < epoch % 3; ++count)
      view.apply_changes(timeline.export_changes());
  }
  for (Epoch epoch(1); epoch.value <= kEpochCount; ++epoch) {
    ASSERT_EQ(view.find_entry_from(epoch), timeline.find_entry_from(epoch));
    EXPECT_EQ(view.find_entry_from(epoch)->epoch, epoch);
  }
}

// Each epoch advances "a" and adds a stream. Every 17th update has a base.
FeedUpdate make_update(std::uint64_t index) {
  const auto summarize_epoch = [](std::uint64_t epoch) {
    EpochSummary summary{Epoch(epoch), 1, {{"a", epoch}, {fmt::format("s{}", epoch), 1}}};
    if (epoch % 5 == 0) summary.catalog = Catalog{Epoch(epoch)};
    return summary;
  };
  // The horizon sometimes passes epochs of the same update.
  const Epoch closed_epoch(3 * index + 3);
  FeedUpdate update{.previous_epoch = Epoch(3 * index),
                    .closed_epoch = closed_epoch,
                    .saved_epoch = closed_epoch,
                    .horizon = index % 4 == 0 ? closed_epoch : Epoch(3 * index - 3)};
  if (index % 17 == 0) update.base = summarize_epoch(++update.previous_epoch.value);
  for (Epoch epoch = update.previous_epoch + 1; epoch <= closed_epoch; ++epoch)
    update.epochs.push_back(summarize_epoch(epoch.value));
  return update;
}

void expect_equal_timelines(const TimelineView& actual, const EpochTimeline& expected) {
  ASSERT_EQ(actual.get_horizon(), expected.get_horizon());
  ASSERT_EQ(actual.get_closed_epoch(), expected.get_closed_epoch());
  ASSERT_EQ(actual.get_newest_epoch(), expected.get_newest_epoch());
  for (Epoch epoch = expected.get_horizon(); epoch <= expected.get_newest_epoch(); ++epoch) {
    EXPECT_EQ(actual.list_positions(epoch), expected.list_positions(epoch));
    EXPECT_EQ(actual.get_position("a", epoch), epoch.value);
    EXPECT_EQ(actual.find_epoch_with_position("a", epoch.value), epoch);
    EXPECT_EQ(actual.find_entry_from(epoch)->catalog->version,
              expected.find_entry_from(epoch)->catalog->version);
  }
  const std::uint64_t next_epoch = expected.get_newest_epoch().value + 1;
  EXPECT_EQ(actual.find_epoch_with_position("a", next_epoch), std::nullopt);
  EXPECT_EQ(actual.find_epoch_with_position(fmt::format("s{}", next_epoch), 1), std::nullopt);
}

TEST(TimelineViewTest, LaggingViewEqualsAnIndependentTimeline) {
  const auto catalog = std::make_shared<Catalog>();
  EpochTimeline timeline(catalog), expected(catalog);
  TimelineView view(catalog);
  std::vector<TimelineChanges> changes;
  std::size_t applied_count = 0;
  for (std::uint64_t index = 0; index < 100; ++index) {
    timeline.retain_positions_from(view.get_horizon());
    ASSERT_TRUE(timeline.apply_update(make_update(index), {}));
    changes.push_back(timeline.export_changes());
    if (view.has_history()) expect_equal_timelines(view, expected);
    for (; index % 9 == 0 && applied_count < changes.size(); ++applied_count) {
      view.apply_changes(changes[applied_count]);
      ASSERT_TRUE(expected.apply_update(make_update(applied_count), {}));
      expect_equal_timelines(view, expected);
    }
  }
  EXPECT_EQ(view.get_newest_catalog(), timeline.get_newest_catalog());
  timeline.retain_positions_from(view.get_horizon());
  ASSERT_TRUE(timeline.apply_update(make_update(100), {}));
  EXPECT_EQ(timeline.get_streams().at("a").front().epoch, view.get_horizon());
}

TEST(TimelineViewTest, ViewListsPositionsWhileTheTimelineWrites) {
  EpochSummary base{Epoch(1)};
  for (int index = 0; index < 2000; ++index) base.positions.push_back({std::to_string(index), 1});
  EpochTimeline timeline(nullptr);
  TimelineView view(nullptr);
  ASSERT_TRUE(timeline.apply_update({.base = base, .previous_epoch = Epoch(1)}, {}));
  view.apply_changes(timeline.export_changes());
  timeline.retain_positions_from(view.get_horizon());
  const std::vector<StreamSeq> expected = timeline.list_positions(Epoch(1));
  std::atomic<int> read_count = 0;
  const std::jthread reader([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++read_count)
      EXPECT_EQ(view.list_positions(Epoch(1)), expected);
  });
  for (Epoch epoch(2); epoch < Epoch(500) || read_count < 5; ++epoch) {
    const EpochSummary summary{epoch, 1, {{std::to_string(epoch.value * 7 % 4000), epoch.value}}};
    ASSERT_TRUE(timeline.apply_update(
        {.previous_epoch = epoch - 1, .epochs = {summary}, .saved_epoch = epoch, .horizon = epoch},
        {}));
  }
}

TEST(TimelineViewTest, ViewFollowsARestore) {
  const CatalogPtr catalog = std::make_shared<const Catalog>();
  EpochTimeline timeline(catalog);
  TimelineView view(catalog);
  const auto append_epoch = [&](const EpochSummary& summary) {
    ASSERT_TRUE(timeline.apply_update({.base = EpochSummary(), .epochs = {summary}}, {}));
    view.apply_changes(timeline.export_changes());
  };
  // 0.1.0 stores no record.
  append_epoch({Epoch(1), 1, {{fmt::format("{}1", kRestoreStreamPrefix), 1}}});
  EXPECT_EQ(find_first_readable_epoch(view), std::nullopt);
  append_epoch({Epoch(2), 1, {{"a", 1}}});
  EXPECT_EQ(find_first_readable_epoch(view), Epoch());
  append_epoch({.epoch = Epoch(3), .metadata = {{std::string(kRestoreRecordKey), "record"}}});
  EXPECT_EQ(find_first_readable_epoch(view), std::nullopt);
  append_epoch({Epoch(4), 1, {{std::string(kRestoreCompletionStream), 1}}});
  EXPECT_EQ(find_first_readable_epoch(view), Epoch(4));
}

}  // namespace
}  // namespace epochgraph
