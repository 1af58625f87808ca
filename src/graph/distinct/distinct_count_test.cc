// Distinct counts of a changing hub, against plain scans of the same epoch.
#include "graph/distinct/distinct_count.h"

#include <gtest/gtest.h>

#include <list>
#include <random>
#include <set>
#include <thread>

#include "graph/partials/background_build.h"
#include "graph/test_support.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

using Source = DistinctCount::Source;

constexpr PropertyId kAt(0);
constexpr PropertyId kAmount(1);
constexpr PropertyId kDeclined(2);
constexpr PropertyId kDevice(3);
constexpr LabelId kNeighborLabel(1);
constexpr TimestampMs kTtlMs = 200'000;
constexpr WorkBudget kLargeBudget = 1'000'000'000;

// Relative to the timestamp of an epoch.
struct Feature {
  std::optional<TimestampMs> max_age_ms;
  std::optional<TimestampMs> min_age_ms;
  std::vector<PropertyFilter> filters;
  std::optional<PropertyId> property;
  bool has_condition = false;
};

bool passes_condition(const EdgeView& edge) {
  return edge.get_property(kAmount).get_float() > 150 ||
         edge.get_property(kDevice).text.ends_with('1');
}

// One count, which may stay suspended while epochs are applied.
struct Read {
  EdgeScan make_scan() const {
    return {.list = {EdgeTypeId(), EdgeDirection::kIncoming, kNeighborLabel},
            .filters = filters,
            .time_offset_ms = time_offset_ms};
  }
  void advance_count(WorkBudget budget) {
    const EdgeCondition condition{"key", passes_condition};
    const WorkBudget initial_work = thread_charged_work;
    partition->get_snapshot(epoch)->advance_distinct_count(
        make_scan(), {property, exclusions, SIZE_MAX, has_condition ? &condition : nullptr}, count,
        budget);
    work += thread_charged_work - initial_work;
  }
  void finish_count(WorkBudget step_budget = kLargeBudget) {
    while (!count.is_done()) advance_count(step_budget);
    EXPECT_EQ(count.result, count_by_scan()) << "source " << static_cast<int>(count.source);
  }
  BackgroundBuild run_build(BackgroundBuild build) {
    thread_background_build = &build;
    while (!count.is_done()) advance_count(1000);
    thread_background_build = nullptr;
    return build;
  }
  std::size_t count_by_scan() const {
    std::set<std::string> values;
    const auto add_edge = [&](const EdgeView& edge) {
      if (has_condition && !passes_condition(edge)) return true;
      const bool is_excluded = std::ranges::any_of(exclusions, [&](const EdgeExclusion& excluded) {
        return excluded.neighbor.value_or(edge.get_neighbor()) == edge.get_neighbor() &&
               (excluded.id.is_null() || excluded.id == edge.get_id());
      });
      Scalar value = property
                         ? edge.get_property(*property)
                         : Scalar::make_int(static_cast<std::int64_t>(edge.get_neighbor().low));
      if (value.type == ScalarType::kFloat) value = Scalar::make_float(value.get_float() + 0.0);
      if (!is_excluded && !value.is_null()) values.insert(format_scalar(value));
      return true;
    };
    ScanCursor cursor;
    WorkBudget budget = kLargeBudget;
    partition->get_snapshot(epoch)->scan_edges(make_scan(), cursor, budget, add_edge);
    return values.size();
  }

  const Partition* partition;
  Epoch epoch;
  std::vector<PropertyFilter> filters;
  std::optional<PropertyId> property;
  bool has_condition = false;
  std::vector<EdgeExclusion> exclusions;
  std::int64_t time_offset_ms = 0;
  DistinctCount count;
  WorkBudget work = 0;
};

enum class EdgeIds : std::uint8_t { kWide, kSmall, kNone };

class DistinctCountTest : public testing::Test {
 protected:
  // With 250 padding properties a block has 8 rows, and a list of 64 is long.
  static std::string format_schema(EdgeIds ids, int padding_count, TimestampMs ttl_ms) {
    std::string padding;
    for (int index = 0; index < padding_count; ++index)
      padding += fmt::format(R"(, "p{}": "int")", index);
    return fmt::format(
        R"({{"nodes": {{"Hub": {{"id": "int"}}, "N": {{"id": "int"}}}}, "edges": {{"E": {{
          "endpoints": [["N", "Hub"]], {} "ttl": {{"property": "a", "duration": "PT{}S"}},
          "props": {{"a": "timestamp", "b": "float", "c": "bool", "d": "string"{}}}}}}}}})",
        ids == EdgeIds::kNone ? "" : R"("id": "int",)", ttl_ms / 1000, padding);
  }
  void create_partitions(EdgeIds ids, int padding_count, std::uint32_t partition_count) {
    ids_ = ids;
    catalog_ = std::make_shared<const Catalog>(
        make_catalog(format_schema(ids, padding_count, kTtlMs), partition_count));
    for (PartitionId id; id.value < partition_count; ++id)
      partitions_.push_back(std::make_unique<Partition>(id, catalog_));
  }
  Partition& get_owner() { return *partitions_[catalog_->get_owner(NodeKey{}).value]; }
  std::int64_t draw_below(std::int64_t count) {
    return static_cast<std::int64_t>(random_() % count);
  }

  Scalar make_edge_id(std::int64_t number) const {
    if (ids_ == EdgeIds::kNone) return {};
    return Scalar::make_int(ids_ == EdgeIds::kWide ? static_cast<std::int64_t>(mix_bits(number + 1))
                                                   : number);
  }
  void write_edge(Operation operation, std::int64_t number, std::int64_t neighbor,
                  const std::vector<PropertyUpdate>& updates = {}) {
    Record record{operation,
                  {kNeighborLabel, Scalar::make_int(neighbor)},
                  {LabelId(), Scalar::make_int(0)},
                  EdgeTypeId(),
                  make_edge_id(number)};
    record.properties.assign(updates.begin(), updates.end());
    append_record(record, records_);
  }
  void delete_node(LabelId label, std::int64_t id) {
    append_record({Operation::kDeleteNode, {label, Scalar::make_int(id)}}, records_);
  }
  void commit_epoch(TimestampMs elapsed_ms) {
    timestamp_ += elapsed_ms;
    ++epoch_;
    const auto slices = slice_records(std::array{std::string_view(records_)}, *catalog_);
    for (const auto& partition : partitions_)
      partition->apply_epoch(epoch_, timestamp_, catalog_, slices[partition->get_id().value]);
    records_.clear();
  }
  // Edge n is 5n ms old, and every second one is declined.
  void create_hub(std::int64_t degree) {
    create_partitions(EdgeIds::kWide, 0, 1);
    for (std::int64_t number = 0; number < degree; ++number) {
      write_edge(Operation::kUpsertEdge, number, draw_below(degree / 4),
                 {{kAt, Scalar::make_timestamp(timestamp_ - 5 * number)},
                  {kAmount, Scalar::make_float(static_cast<double>(number))},
                  {kDeclined, Scalar::make_bool(number % 2 == 0)}});
    }
    commit_epoch(0);
  }

  static Read make_read(const Partition& partition, Epoch epoch, const Feature& feature) {
    Read read{&partition, epoch, feature.filters, feature.property, feature.has_condition};
    const auto make_bound = [&](std::optional<TimestampMs> age_ms) {
      const TimestampMs timestamp = partition.get_snapshot(epoch)->get_timestamp();
      return age_ms ? Scalar::make_timestamp(timestamp - *age_ms) : Scalar();
    };
    if (feature.max_age_ms || feature.min_age_ms)
      read.filters.push_back(
          {kAt, {make_bound(feature.max_age_ms), make_bound(feature.min_age_ms)}});
    return read;
  }
  Read run_read(const Feature& feature, Epoch epoch) {
    Read read = make_read(get_owner(), epoch, feature);
    read.finish_count();
    return read;
  }

  void write_random_edge();
  // Commits an epoch with about `count` random changes of the edges of create_hub(`degree`).
  void commit_hub_changes(std::int64_t degree, int count);
  void change_catalog(int round);
  void check_changing_hub(EdgeIds ids);

  const PropertyFilter is_declined_{kDeclined, ValueRange::make_equal(Scalar::make_bool(true))};
  std::mt19937_64 random_{static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed))};
  EdgeIds ids_ = EdgeIds::kWide;
  CatalogPtr catalog_;
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::string records_;
  Epoch epoch_;
  TimestampMs timestamp_ = 1'800'000'000'000;
};

constexpr std::int64_t kEdgeCount = 1500;
constexpr std::int64_t kNeighborCount = 500;

void DistinctCountTest::write_random_edge() {
  const std::int64_t number = draw_below(kEdgeCount);
  if (draw_below(6) == 0)
    return write_edge(Operation::kDeleteEdge, number, number % kNeighborCount);
  // Of up to 11 bytes, longer, and too long for the dictionary.
  const std::string device =
      std::string(std::array{0, 10, 300}[draw_below(3)], 'x') + std::to_string(draw_below(150));
  // Many times are equal; some are in the future, and some have expired.
  const std::array values{
      Scalar::make_timestamp((timestamp_ - kTtlMs + draw_below(kTtlMs + 30'000)) / 500 * 500),
      Scalar::make_float(static_cast<double>(draw_below(200)) * (draw_below(2) == 0 ? 1 : -1)),
      Scalar::make_bool(draw_below(2) == 0), Scalar::make_string(device)};
  std::vector<PropertyUpdate> updates;
  for (PropertyId property; property.value < values.size(); ++property) {
    if (draw_below(10) > 0)
      updates.push_back({property, draw_below(50) == 0 ? Scalar() : values[property.value]});
  }
  write_edge(Operation::kUpsertEdge, number, number % kNeighborCount, updates);
}

void DistinctCountTest::change_catalog(int round) {
  Catalog catalog = *catalog_;
  if (round == 60 || round == 90) {
    const auto schema = parse_schema_json(format_schema(ids_, 250, kTtlMs / (round == 60 ? 2 : 1)));
    catalog = get_or_throw(apply_schema(catalog, *schema, SchemaConsent::kDataLoss));
  } else if (round == 170) {
    catalog.split_nodes = {{NodeKey{}, epoch_ + 1, Epoch()}};
  } else if (round == 175) {
    for (const auto& partition : partitions_) finish_maintenance(*partition);
    catalog.split_nodes = {{NodeKey{}, epoch_ - 4, epoch_ + 1}};
  } else if (round % 16 != 0) {
    return;
  }
  catalog.version = epoch_ + 1;
  catalog_ = std::make_shared<const Catalog>(catalog);
}

void DistinctCountTest::check_changing_hub(EdgeIds ids) {
  constexpr std::uint64_t kRetainedEpochCount = 10;
  create_partitions(ids, 250, 2);
  const std::array devices{Scalar::make_string("7"), Scalar::make_string("xxxxxxxxxx77")};
  const std::vector<Feature> features{
      {},
      {.max_age_ms = 90'000},
      {.max_age_ms = 90'000, .min_age_ms = 0},
      {.max_age_ms = 60'000, .min_age_ms = 57'000},
      {.min_age_ms = 40'000},
      {.max_age_ms = 90'000, .has_condition = true},
      {.property = kAmount, .has_condition = true},
      {.filters = {is_declined_}},
      {.max_age_ms = 80'000, .filters = {{kDevice, {}, false, devices, true}, is_declined_}},
      {.max_age_ms = 70'000, .min_age_ms = 0, .property = kDevice},
      {.filters = {is_declined_}, .property = kAmount}};
  std::list<std::pair<std::size_t, Read>> reads;
  // By feature, by whether the hub is split, and by whether the epoch is old.
  std::map<std::tuple<std::size_t, bool, bool>, std::map<Source, int>> source_counts;
  const auto finish_read = [&](std::pair<std::size_t, Read>& entry) {
    auto& [feature, read] = entry;
    SCOPED_TRACE(feature);
    read.finish_count(100);
    const bool is_split = read.partition->get_snapshot(read.epoch)->get_catalog()->is_split({});
    ++source_counts[{feature, is_split, read.epoch < epoch_}][read.count.source];
  };
  for (int round = 0; round < 260 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    change_catalog(round);
    if (round == 130) delete_node(LabelId(), 0);
    for (auto count = round % 130 == 0 ? kEdgeCount : draw_below(3) * 20; count > 0; --count) {
      write_random_edge();
      if (draw_below(20) == 0) delete_node(kNeighborLabel, draw_below(kNeighborCount));
    }
    commit_epoch(draw_below(3) * 700);
    const bool restarts = round % 50 == 49;
    const Epoch horizon = restarts ? epoch_ : epoch_ - std::min(epoch_.value, kRetainedEpochCount);
    std::erase_if(reads, [&](auto& entry) {
      entry.second.advance_count(1 + draw_below(400));
      if (!entry.second.count.is_done() && entry.second.epoch >= horizon) return false;
      // The others are cancelled, and leave their work to later reads.
      if (entry.second.count.is_done() || draw_below(2) == 0) finish_read(entry);
      return true;
    });
    for (auto& partition : partitions_) {
      if (restarts) {
        partition = *load_checkpoint(write_checkpoint(*partition, epoch_));
        finish_maintenance(*partition);
      }
      partition->advance_horizon(horizon);
      if (draw_below(3) == 0) partition->run_maintenance_step(draw_below(2) == 0 ? 100 : 50'000);
    }
    for (std::size_t index = 0; index < 2 * features.size(); ++index) {
      const Epoch epoch =
          std::max(get_owner().get_horizon(),
                   epoch_ - std::min<std::uint64_t>(
                                round, draw_below(2) * draw_below(kRetainedEpochCount + 1)));
      const bool is_split = get_owner().get_snapshot(epoch)->get_catalog()->is_split({});
      const Partition& partition = is_split ? *partitions_[draw_below(2)] : get_owner();
      if (!partition.get_snapshot(epoch)->can_scan_edges({})) continue;
      const std::size_t feature = draw_below(std::ssize(features));
      Read& read =
          reads.emplace_back(feature, make_read(partition, epoch, features[feature])).second;
      read.time_offset_ms = draw_below(4) == 0 ? draw_below(900) : 0;
      for (std::int64_t count = draw_below(2) * draw_below(8); count > 0; --count) {
        const std::int64_t number = draw_below(10) + kNeighborCount * draw_below(3);
        EdgeExclusion& excluded = read.exclusions.emplace_back();
        if (draw_below(4) > 0) excluded.id = make_edge_id(number);
        if (excluded.id.is_null() || draw_below(2) == 0)
          excluded.neighbor =
              catalog_->make_key(kNeighborLabel, Scalar::make_int(number % kNeighborCount));
      }
      if (draw_below(8) == 0) {
        read.advance_count(1 + draw_below(50));
        continue;
      }
      finish_read(reads.back());
      reads.pop_back();
    }
  }
  EXPECT_EQ(source_counts.size(), 4 * features.size());
  for (auto& [group, counts] : source_counts) {
    EXPECT_GT(counts[Source::kSlidingWindow] + counts[Source::kRepeatIndex], counts[Source::kScan])
        << testing::PrintToString(group);
  }
}

TEST_F(DistinctCountTest, EqualsScanWithWideIds) { check_changing_hub(EdgeIds::kWide); }
TEST_F(DistinctCountTest, EqualsScanWithSmallIds) { check_changing_hub(EdgeIds::kSmall); }
TEST_F(DistinctCountTest, EqualsScanWithoutIds) { check_changing_hub(EdgeIds::kNone); }

// In this history, a segment of the DeadRowFinder joins its successor, which is then searched.
TEST_F(DistinctCountTest, FindsDeletedNeighborsInJoinedSegments) {
  random_.seed(205);
  check_changing_hub(EdgeIds::kSmall);
}

TEST_F(DistinctCountTest, WorkFollowsTheChangesAndNotTheWindow) {
  create_hub(30'000);
  for (const Feature& feature : {Feature{.max_age_ms = 140'000, .min_age_ms = 10'000},
                                 Feature{.max_age_ms = 140'000, .filters = {is_declined_}},
                                 Feature{.max_age_ms = 140'000, .property = kAmount}}) {
    EXPECT_GT(run_read(feature, epoch_).work, 20'000);
    run_read(feature, epoch_);
    for (int round = 0; round < 3; ++round) {
      for (int count = 0; count < 10; ++count) {
        write_edge(
            Operation::kUpsertEdge, -2 - draw_below(1000), draw_below(10'000),
            {{kAt, Scalar::make_timestamp(timestamp_)}, {kDeclined, Scalar::make_bool(true)}});
      }
      delete_node(kNeighborLabel, draw_below(7500));
      commit_epoch(20);
      for (const Epoch epoch : {epoch_, epoch_ - 1}) {
        const Read read = run_read(feature, epoch);
        EXPECT_EQ(read.count.source, Source::kSlidingWindow);
        EXPECT_LT(read.work, 2500);
      }
    }
  }
}

// The list starts without a RepeatIndex, and the multiset with one shard.
TEST_F(DistinctCountTest, WindowOfAMediumListStaysExactWhileItGrows) {
  create_hub(5000);
  const std::array<Feature, 2> features{{{.max_age_ms = 140'000}, {.property = kAmount}}};
  for (const Feature& feature : features) {
    EXPECT_EQ(run_read(feature, epoch_).count.source, Source::kScan);
    run_read(feature, epoch_);
    const Read read = run_read(feature, epoch_);
    EXPECT_EQ(read.count.source, Source::kSlidingWindow);
    EXPECT_LT(read.work, 200);
  }
  for (std::int64_t number = 5000; number < 24'000; ++number) {
    write_edge(Operation::kUpsertEdge, number, number,
               {{kAt, Scalar::make_timestamp(timestamp_)},
                {kAmount, Scalar::make_float(static_cast<double>(number))}});
    if (number % 500 != 0) continue;
    delete_node(kNeighborLabel, draw_below(1000));
    commit_epoch(10);
    run_read(features[0], epoch_);
    for (const Epoch epoch : {epoch_, epoch_ - 1})
      EXPECT_EQ(run_read(features[1], epoch).count.source, Source::kSlidingWindow);
  }
}

TEST_F(DistinctCountTest, SubtractsStringsThatTheirDeleteFrees) {
  // The dictionary is full after 4,095 strings.
  create_partitions(EdgeIds::kWide, 0, 1);
  for (std::int64_t number = 0; number < 20'000; ++number) {
    write_edge(Operation::kUpsertEdge, number, number,
               {{kAt, Scalar::make_timestamp(timestamp_ - number)},
                {kDevice, Scalar::make_string(std::to_string(number))}});
  }
  commit_epoch(0);
  const Feature feature{.property = kDevice};
  for (int count = 0; count < 2; ++count) run_read(feature, epoch_);
  for (std::int64_t number = 19'000; number < 20'000; number += 2) {
    write_edge(Operation::kDeleteEdge, number, number);
    write_edge(Operation::kUpsertEdge, number + 1, number + 1,
               {{kAt, Scalar::make_timestamp(timestamp_)}, {kDevice, Scalar::make_string("0")}});
  }
  commit_epoch(1);
  const Read read = run_read(feature, epoch_);
  EXPECT_EQ(read.count.result, 19'000U);
  EXPECT_EQ(read.count.source, Source::kSlidingWindow);
}

TEST_F(DistinctCountTest, RestartedReplicaExcludesAnEdgeWithoutAScan) {
  create_hub(20'000);
  write_edge(Operation::kUpsertEdge, -2, -1, {{kAt, Scalar::make_timestamp(timestamp_)}});
  commit_epoch(1);
  partitions_[0] = *load_checkpoint(write_checkpoint(get_owner(), epoch_));
  Read read = make_read(get_owner(), epoch_, {.max_age_ms = 90'000});
  read.exclusions = {{.id = make_edge_id(-2)}, {.id = make_edge_id(5)}};
  read.finish_count();
  EXPECT_EQ(read.count.source, Source::kRepeatIndex);
  EXPECT_LT(read.work, 2000);
}

TEST_F(DistinctCountTest, BackgroundUpdateIgnoresAnExcludedEdgeThatTheWindowLacks) {
  create_hub(20'000);
  const Feature feature{.property = kAmount};
  const Epoch old_epoch = epoch_;
  for (int count = 0; count < 2; ++count) run_read(feature, epoch_);
  write_edge(Operation::kUpsertEdge, -2, -1,
             {{kAt, Scalar::make_timestamp(timestamp_)}, {kAmount, Scalar::make_float(-1)}});
  commit_epoch(1);
  write_edge(Operation::kDeleteEdge, -2, -1);
  commit_epoch(1);
  run_read(feature, epoch_);
  Read update = make_read(get_owner(), old_epoch + 1, feature);
  update.exclusions = {{.id = make_edge_id(-2)}};
  EXPECT_TRUE(update.run_build({.may_create = false}).is_stored);
  EXPECT_LT(run_read(feature, epoch_).work, 2000);
}

TEST_F(DistinctCountTest, ReadOlderThanTheHistoryScans) {
  create_hub(20'000);
  const Feature feature{.filters = {is_declined_}};
  const Epoch old_epoch = epoch_;
  for (int count = 0; count < 2; ++count) run_read(feature, epoch_);
  for (std::int64_t number = 20'000; number < 35'000; ++number) {
    write_edge(Operation::kUpsertEdge, number, number, {{kDeclined, Scalar::make_bool(true)}});
    if (number % 100 == 0) delete_node(kNeighborLabel, number - 50);
    if (number % 1000 == 999) commit_epoch(10);
  }
  for (const Epoch epoch : {epoch_, old_epoch, epoch_}) {
    Read read = make_read(get_owner(), epoch, feature);
    read.finish_count(100);
    EXPECT_EQ(read.count.source, epoch == old_epoch ? Source::kScan : Source::kSlidingWindow);
  }
}

void DistinctCountTest::commit_hub_changes(std::int64_t degree, int count) {
  for (; count > 0; count -= 2) {
    const std::int64_t number = draw_below(degree) + degree;
    const std::int64_t neighbor = number % (degree / 2);
    if (draw_below(5) == 0) {
      write_edge(Operation::kDeleteEdge, number, neighbor);
      continue;
    }
    write_edge(Operation::kUpsertEdge, number, neighbor,
               {{kAt, Scalar::make_timestamp(timestamp_ - draw_below(5 * degree))},
                {kAmount, Scalar::make_float(static_cast<double>(draw_below(degree)))},
                {kDeclined, Scalar::make_bool(draw_below(2) == 0)}});
    if (draw_below(100) == 0) delete_node(kNeighborLabel, draw_below(degree / 2));
  }
  commit_epoch(50);
}

// The log of such a list holds about 5,000 changes without a pin, and 40,000 with one.
constexpr std::int64_t kStalledHubDegree = 20'000;

TEST_F(DistinctCountTest, ReadsAlternateBetweenTheClosedAndMuchNewerEpochs) {
  create_hub(kStalledHubDegree);
  const std::vector<Feature> features{
      {.max_age_ms = 80'000, .min_age_ms = 5000, .filters = {is_declined_}},
      {.max_age_ms = 80'000, .property = kAmount, .has_condition = true}};
  const auto make_excluding_read = [&](const Feature& feature, Epoch epoch) {
    Read read = make_read(get_owner(), epoch, feature);
    for (auto count = draw_below(4); count > 0; --count)
      read.exclusions.push_back({.id = make_edge_id(draw_below(2 * kStalledHubDegree))});
    return read;
  };
  for (int stall = 0; stall < 2; ++stall) {
    const Epoch closed_epoch = epoch_;
    for (const Feature& feature : features) make_read(get_owner(), epoch_, feature).run_build({});
    get_owner().pin_cache_epoch(closed_epoch);
    get_owner().advance_horizon(closed_epoch);
    for (int round = 0; round < 10 && !HasFailure(); ++round) {
      SCOPED_TRACE(round);
      for (auto count = 1 + draw_below(8); count > 0; --count)
        commit_hub_changes(kStalledHubDegree, static_cast<int>(draw_below(3)) * 700);
      get_owner().run_maintenance_step(50'000);
      const Feature& feature = features[round % 2];
      // A read between the two stays suspended while others move the window.
      const auto age = static_cast<std::uint64_t>(draw_below(epoch_.value - closed_epoch.value));
      Read suspended = make_excluding_read(feature, epoch_ - age);
      suspended.advance_count(1 + draw_below(2000));
      for (const Epoch epoch : {epoch_, closed_epoch, epoch_}) {
        Read read = make_excluding_read(feature, epoch);
        read.finish_count(1 + draw_below(3000));
        EXPECT_EQ(read.count.source, Source::kSlidingWindow);
      }
      suspended.finish_count(1 + draw_below(3000));
      EXPECT_EQ(suspended.count.source, Source::kSlidingWindow);
      make_read(get_owner(), closed_epoch, feature).run_build({.may_create = false});
    }
  }
}

TEST_F(DistinctCountTest, NewerReadLeavesNoWorkToTheReadsOfTheClosedEpoch) {
  create_hub(kStalledHubDegree);
  const Feature feature{.filters = {is_declined_}};
  const Epoch closed_epoch = epoch_;
  make_read(get_owner(), closed_epoch, feature).run_build({});
  get_owner().pin_cache_epoch(closed_epoch);
  for (int count = 0; count < 20; ++count) commit_hub_changes(kStalledHubDegree, 2000);
  for (const Epoch epoch : {epoch_, closed_epoch}) run_read(feature, epoch);
  commit_hub_changes(kStalledHubDegree, 2000);
  EXPECT_LT(run_read(feature, epoch_).work, 50'000);
  std::vector<std::jthread> threads;
  for (const Epoch epoch : {closed_epoch, closed_epoch, epoch_}) {
    threads.emplace_back([&, epoch] {
      for (int count = 0; count < 3; ++count) run_read(feature, epoch);
    });
  }
  threads.clear();
  for (const Epoch epoch : {closed_epoch, epoch_}) EXPECT_LT(run_read(feature, epoch).work, 200);

  // The fork is freed once the log lacks its epoch.
  const std::uint64_t forked_bytes = get_owner().get_statistics().sliding_window_bytes;
  get_owner().advance_horizon(epoch_);
  EXPECT_LT(run_read(feature, epoch_).work, 200);
  EXPECT_LT(get_owner().get_statistics().sliding_window_bytes, forked_bytes);
}

TEST_F(DistinctCountTest, ForkWithoutMemoryLeavesTheWindow) {
  create_hub(kStalledHubDegree);
  const Feature feature{.filters = {is_declined_}};
  const Epoch closed_epoch = epoch_;
  make_read(get_owner(), closed_epoch, feature).run_build({});
  get_owner().pin_cache_epoch(closed_epoch);
  for (int count = 0; count < 20; ++count) commit_hub_changes(kStalledHubDegree, 2000);
  for (int count = 0; count < 2; ++count) run_read(feature, epoch_);
  get_owner().limit_cache_growth(1000);
  Read read = make_read(get_owner(), closed_epoch, feature);
  read.finish_count(100);
  EXPECT_EQ(read.count.source, Source::kScan);
  EXPECT_LT(run_read(feature, epoch_).work, 200);
}

TEST_F(DistinctCountTest, WindowAtTheClosedEpochOutlastsTheBoundedLog) {
  create_hub(kStalledHubDegree);
  const Feature feature{.filters = {is_declined_}};
  const Epoch closed_epoch = epoch_;
  make_read(get_owner(), closed_epoch, feature).run_build({});
  get_owner().pin_cache_epoch(closed_epoch);
  for (int round = 0; round < 8; ++round) {
    commit_hub_changes(kStalledHubDegree, 25'000);
    EXPECT_LT(run_read(feature, closed_epoch).work, 200);
    EXPECT_LT(get_owner().get_cache_bytes(), 10U << 20);
  }
  EXPECT_EQ(run_read(feature, closed_epoch + 1).count.source, Source::kScan);
  for (const Epoch epoch : {epoch_, closed_epoch}) run_read(feature, epoch);
}

TEST_F(DistinctCountTest, LimitsAndReleasesTheMemoryOfWindows) {
  create_hub(20'000);
  int sliding_count = 0;
  for (int bound = 0; bound < 40; ++bound) {
    const Feature feature{.filters = {{kAmount, {Scalar::make_float(bound), {}}}},
                          .property = kAmount};
    for (int count = 0; count < 3; ++count) {
      Read read = make_read(get_owner(), epoch_, feature);
      while (!read.count.is_done()) read.advance_count(4000);
      EXPECT_EQ(read.count.result, 20'000 - bound);
      sliding_count += count == 2 && read.count.source == Source::kSlidingWindow ? 1 : 0;
    }
  }
  EXPECT_GE(sliding_count, 4);
  EXPECT_GT(get_owner().get_statistics().sliding_window_bytes, 2U << 20);
  EXPECT_LT(get_owner().get_statistics().sliding_window_bytes, 5U << 20);
  commit_epoch(2000);
  get_owner().advance_horizon(epoch_);
  EXPECT_EQ(get_owner().get_statistics().sliding_window_bytes, 0U);
}

TEST_F(DistinctCountTest, WindowsFollowTheMemoryBudget) {
  create_hub(20'000);
  const auto read_repeatedly = [&] {
    const Feature feature{.filters = {is_declined_}};
    for (int count = 0; count < 2; ++count) run_read(feature, epoch_);
    return run_read(feature, epoch_).count.source;
  };
  get_owner().limit_cache_growth(0);
  EXPECT_EQ(read_repeatedly(), Source::kScan);
  get_owner().limit_cache_growth(4 << 20);
  EXPECT_EQ(read_repeatedly(), Source::kSlidingWindow);
  ASSERT_TRUE(get_owner().has_maintenance_work({.spare_bytes = 0}));
  get_owner().run_maintenance_step(1000, {.spare_bytes = 0});
  EXPECT_EQ(get_owner().get_statistics().sliding_window_bytes, 0U);
}

TEST_F(DistinctCountTest, WindowsOfQuerySetsExceedTheShareAndTheCountOfOtherWindows) {
  create_hub(20'000);
  std::vector<Feature> features;
  for (int bound = 0; bound < 40; ++bound)
    features.push_back(
        {.filters = {{kAmount, {Scalar::make_float(bound), {}}}}, .property = kAmount});
  // These fill the share, and leave abandoned windows.
  for (const Feature& feature : std::span(features).first(20)) {
    for (int count = 0; count < 2; ++count) run_read(feature, epoch_);
  }
  for (const Feature& feature : features) {
    const BackgroundBuild build = make_read(get_owner(), epoch_, feature).run_build({});
    EXPECT_TRUE(build.is_stored);
    EXPECT_FALSE(build.lacks_memory);
  }
  for (const Feature& feature : features) EXPECT_LT(run_read(feature, epoch_).work, 2000);
  const Feature other{.filters = {is_declined_}};
  for (int count = 0; count < 2; ++count) run_read(other, epoch_);
  EXPECT_LT(run_read(other, epoch_).work, 2000);
}

TEST_F(DistinctCountTest, OnlyWindowsOfQuerySetsUseTheReserve) {
  create_hub(20'000);
  const Feature stored{.property = kAmount};
  const Feature other{.filters = {is_declined_}};
  const auto read_repeatedly = [&](const Feature& feature) {
    for (int count = 0; count < 2; ++count) run_read(feature, epoch_);
    return run_read(feature, epoch_).count.source;
  };
  ASSERT_EQ(read_repeatedly(other), Source::kSlidingWindow);
  get_owner().limit_cache_growth(0);
  EXPECT_TRUE(make_read(get_owner(), epoch_, stored).run_build({}).lacks_memory);
  get_owner().limit_cache_growth(0, 4 << 20);
  EXPECT_FALSE(make_read(get_owner(), epoch_, stored).run_build({}).lacks_memory);
  const MaintenanceLimits limits{.spare_bytes = 0, .keeps_caches = true};
  while (get_owner().has_maintenance_work(limits)) get_owner().run_maintenance_step(1000, limits);
  EXPECT_EQ(read_repeatedly(other), Source::kScan);
  EXPECT_LT(run_read(stored, epoch_).work, 2000);

  // The set no longer has the query, but reads keep its window.
  for (int count = 0; count < 4; ++count) {
    commit_epoch(10'000);
    EXPECT_EQ(run_read(stored, epoch_).count.source, Source::kSlidingWindow);
    get_owner().advance_horizon(epoch_);
  }
  while (get_owner().has_maintenance_work(limits)) get_owner().run_maintenance_step(1000, limits);
  EXPECT_EQ(get_owner().get_cache_bytes(), 0U);
}

TEST_F(DistinctCountTest, ThreadsShareOneWindowAtDifferentEpochs) {
  create_partitions(EdgeIds::kWide, 250, 1);
  const Feature feature{.max_age_ms = 90'000, .min_age_ms = 0, .filters = {is_declined_}};
  for (int round = 0; round < 5; ++round) {
    for (int count = 0; count < 300; ++count) write_random_edge();
    commit_epoch(500);
    if (round == 0) run_read(feature, epoch_);
  }
  std::vector<std::jthread> threads;
  for (std::uint64_t distance = 0; distance < 3; ++distance) {
    threads.emplace_back([&, distance] {
      for (int count = 0; count < 100; ++count)
        make_read(get_owner(), epoch_ - distance, feature).finish_count(50);
    });
  }
  threads.clear();
  EXPECT_EQ(run_read(feature, epoch_).count.source, Source::kSlidingWindow);
}

}  // namespace
}  // namespace epochgraph::graph_test
