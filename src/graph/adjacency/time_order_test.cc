// Reads of a hub whose edge ids are random, against a reference of every retained epoch.
#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <deque>
#include <random>
#include <set>

#include "base/codec.h"
#include "graph/adjacency/list_index.h"
#include "graph/checkpoint/checkpoint_format.h"
#include "graph/distinct/distinct_count.h"
#include "graph/test_support.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

constexpr PropertyId kAt(0);
constexpr PropertyId kAmount(1);
constexpr PropertyId kDeclined(2);
constexpr PropertyId kFee(3);
constexpr std::array kTypes{ScalarType::kTimestamp, ScalarType::kFloat, ScalarType::kBool,
                            ScalarType::kInt};
constexpr TimestampMs kTtlMs = 1'000'000;
constexpr TimestampMs kStartTime = 1'800'000'000'000;
constexpr WorkBudget kLargeBudget = 1'000'000'000;

using EdgeIdentity = std::pair<std::int64_t, std::int64_t>;  // The edge id and the neighbor.
using Properties = std::array<Scalar, kTypes.size()>;
using Edges = std::map<EdgeIdentity, Properties>;
using Filters = std::vector<PropertyFilter>;

// The edge count, and the non-null count and the exact sum of each property.
struct Sums {
  void add_value(std::size_t index, const Scalar& value) {
    if (value.is_null()) return;
    ++counts[index];
    if (value.type == ScalarType::kFloat) return add_float(value.get_float());
    if (value.type != ScalarType::kTimestamp) sums[index] += value.bits;
  }
  void add_float(double value) {
    sums[kAmount.value] += boost::multiprecision::cpp_int(std::ldexp(value, 200));
  }
  bool operator==(const Sums&) const = default;

  std::uint64_t edge_count = 0;
  std::array<std::uint64_t, kTypes.size()> counts{};
  std::array<boost::multiprecision::cpp_int, kTypes.size()> sums;
};

class TimeOrderTest : public testing::Test {
 protected:
  // With 250 padding properties a block has 8 rows, and a list of 64 has a neighbor index.
  void create_replicas(int padding_count, std::uint32_t partition_count = 1) {
    std::string padding;
    for (int index = 0; index < padding_count; ++index)
      padding += fmt::format(R"(, "p{}": "timestamp")", index);
    catalog_ = std::make_shared<const Catalog>(make_catalog(
        R"({"nodes": {"Hub": {"id": "int"}, "N": {"id": "int"}}, "edges": {"E": {
          "endpoints": [["N", "Hub"]], "id": "int", "ttl": {"property": "a", "duration": "PT1000S"},
          "props": {"a": "timestamp", "b": "float", "c": "bool", "d": "int")" +
            padding + "}}}}",
        partition_count));
    for (auto& replica : replicas_)
      replica = std::make_unique<Partition>(catalog_->get_owner(NodeKey{}), catalog_);
  }

  std::int64_t draw_below(std::int64_t count) {
    return static_cast<std::int64_t>(random_() % count);
  }
  std::int64_t make_random_id(std::int64_t number) const {
    return static_cast<std::int64_t>(mix_bits(number + 1)) >> (64 - id_bit_count_);
  }
  static NodeReference make_neighbor(std::int64_t id) { return {LabelId(1), Scalar::make_int(id)}; }
  static PropertyFilter make_window(TimestampMs begin, TimestampMs end) {
    return {kAt, {Scalar::make_timestamp(begin), Scalar::make_timestamp(end), true, false}};
  }
  static EdgeScan make_scan(const Filters& filters) {
    return {.list = {EdgeTypeId(), EdgeDirection::kIncoming, LabelId(1)}, .filters = filters};
  }

  void write_edge(Operation operation, const EdgeIdentity& edge,
                  const std::vector<PropertyUpdate>& updates = {}) {
    Record record{operation,
                  make_neighbor(edge.second),
                  {LabelId(), Scalar::make_int(0)},
                  EdgeTypeId(),
                  Scalar::make_int(edge.first)};
    record.properties.assign(updates.begin(), updates.end());
    append_record(record, records_);
    Properties& properties = edges_[edge];
    for (const auto& [property, value] : updates) properties[property.value] = value;
    if (operation == Operation::kDeleteEdge || is_expired(properties)) edges_.erase(edge);
  }
  bool is_expired(const Properties& properties) const {
    return !properties[0].is_null() && properties[0].bits + kTtlMs <= timestamp_;
  }
  void delete_neighbor(std::int64_t id) {
    append_record({Operation::kDeleteNode, make_neighbor(id)}, records_);
    std::erase_if(edges_, [&](const auto& edge) { return edge.first.second == id; });
  }
  Epoch commit_epoch() {
    const Epoch epoch = replicas_[0]->get_applied_epoch() + 1;
    const auto slices = slice_records(std::array{std::string_view(records_)}, *catalog_);
    for (const auto& replica : replicas_)
      replica->apply_epoch(epoch, timestamp_, catalog_, slices[replica->get_id().value]);
    records_.clear();
    return epoch;
  }
  // One edge per millisecond; 1% are far ahead.
  Epoch create_hub(std::int64_t degree) {
    for (std::int64_t number = 0; number < degree; ++number) {
      write_edge(
          Operation::kUpsertEdge, {make_random_id(number), number % (degree / 4)},
          {{kAt, Scalar::make_timestamp(kStartTime + number + (number % 100 == 0 ? kTtlMs : 0))},
           {kAmount, Scalar::make_float(0.01 * static_cast<double>(number))},
           {kDeclined, Scalar::make_bool(number % 7 == 0)}});
    }
    return commit_epoch();
  }

  static Edges select_edges(Edges edges, const EdgeScan& scan) {
    std::erase_if(edges, [&](const auto& edge) {
      return (scan.neighbor && std::cmp_not_equal(scan.neighbor->low, edge.first.second)) ||
             !matches_range(Scalar::make_int(edge.first.first), scan.edge_id) ||
             !std::ranges::all_of(scan.filters, [&](const PropertyFilter& filter) {
               const Scalar& value = edge.second[filter.property.value];
               return value.is_null() ? filter.accepts_null : matches_range(value, filter.range);
             });
    });
    return edges;
  }

  // Resumes on a random replica after every `step_budget`, and stores the total cost in work_.
  void run_scan(Epoch epoch, const EdgeScan& scan, WorkBudget step_budget, Edges& visited) {
    work_ = 0;
    for (ScanCursor cursor; !cursor.is_done();) {
      WorkBudget budget = step_budget;
      replicas_[draw_below(2)]->get_snapshot(epoch)->scan_edges(
          scan, cursor, budget, [&](const EdgeView& edge) {
            const Properties properties{edge.get_property(kAt), edge.get_property(kAmount),
                                        edge.get_property(kDeclined), edge.get_property(kFee)};
            EXPECT_TRUE(
                visited
                    .emplace(EdgeIdentity(edge.get_id().bits, edge.get_neighbor().low), properties)
                    .second);
            return step_budget == kLargeBudget || draw_below(10) > 0;
          });
      work_ += step_budget - budget;
    }
  }
  void check_edges(Epoch epoch, const Edges& edges, const EdgeScan& scan,
                   WorkBudget step_budget = kLargeBudget) {
    Edges visited;
    run_scan(epoch, scan, step_budget, visited);
    const Edges expected = select_edges(edges, scan);
    EXPECT_TRUE(visited == expected) << visited.size() << " edges instead of " << expected.size();
    check_neighbor_count(epoch, expected, scan);
  }
  // Returns true if both replicas counted some neighbors without reading their edges.
  bool check_neighbor_count(Epoch epoch, const Edges& matching_edges, const EdgeScan& scan) {
    std::set<std::int64_t> neighbors;
    for (const auto& [edge, properties] : matching_edges) neighbors.insert(edge.second);
    bool is_from_index = !neighbors.empty();
    for (const auto& replica : replicas_) {
      const Snapshot snapshot = *replica->get_snapshot(epoch);
      WorkBudget budget = kLargeBudget;
      DistinctCount count;
      snapshot.advance_distinct_count(scan, {.max_key_count = matching_edges.size()}, count,
                                      budget);
      EXPECT_EQ(count.result, neighbors.size());
      is_from_index &= count.source == DistinctCount::Source::kRepeatIndex;
    }
    return is_from_index;
  }
  void check_sums(Epoch epoch, const Edges& edges, const Filters& filters) {
    EdgeBatch batch;
    for (PropertyId property; property.value < kTypes.size(); ++property)
      batch.columns.push_back({property, kTypes[property.value]});
    EdgeScan scan = make_scan(filters);
    scan.batch = &batch;
    Edges visited;
    run_scan(epoch, scan, kLargeBudget, visited);
    const auto sum_edges = [](const Edges& summed) {
      Sums sums{summed.size()};
      for (const auto& [edge, properties] : summed) {
        for (std::size_t index = 0; index < kTypes.size(); ++index)
          sums.add_value(index, properties[index]);
      }
      return sums;
    };
    Sums actual = sum_edges(visited);
    actual.edge_count += batch.edge_count;
    for (const EdgeBatch::Column& column : batch.columns) {
      for (const std::int64_t bits : column.values)
        actual.add_value(column.property.value, {column.type, bits, {}});
    }
    EXPECT_TRUE(actual == sum_edges(select_edges(edges, scan))) << actual.edge_count << " edges";
  }

  void write_random_edge(bool is_upsert, bool has_rare_values) {
    const std::int64_t number = draw_below(1000);
    // Some ids are small, and some edges share their id.
    const EdgeIdentity edge{number % 50 == 0 ? number : make_random_id(number / 2), number % 97};
    if (!is_upsert) return write_edge(Operation::kDeleteEdge, edge);
    const auto is_rare = [&] { return has_rare_values && draw_below(300) == 0; };
    const Properties values{Scalar::make_timestamp(timestamp_ - kTtlMs + 10'000 * draw_below(200)),
                            Scalar::make_float(static_cast<double>(draw_below(2000) - 1000) *
                                               (is_rare() ? 1e30 : 0.01)),
                            Scalar::make_bool(draw_below(3) == 0),
                            Scalar::make_int(static_cast<std::int64_t>(random_()))};
    std::vector<PropertyUpdate> updates;
    for (PropertyId property; property.value < values.size(); ++property) {
      if (!edges_.contains(edge) || draw_below(2) == 0)
        updates.push_back({property, is_rare() ? Scalar{} : values[property.value]});
    }
    write_edge(Operation::kUpsertEdge, edge, updates);
  }

  void check_random_reads(Epoch epoch, const Edges& edges) {
    Filters filters;
    const TimestampMs begin = timestamp_ - kTtlMs + 1000 * draw_below(2000);
    if (draw_below(4) > 0)
      filters.push_back(
          make_window(begin, begin + 1000 * draw_below(draw_below(2) == 0 ? 100 : 1000)));
    if (draw_below(3) == 0)
      filters.push_back({kDeclined, ValueRange::make_equal(Scalar::make_bool(draw_below(2) == 0))});
    for (PropertyFilter& filter : filters)
      filter.accepts_null =
          filter.range.lower.bits != filter.range.upper.bits && draw_below(4) == 0;
    EdgeScan scan = make_scan(filters);
    const Filters open_window{{kAt, {Scalar::make_timestamp(begin), {}}, draw_below(4) == 0}};
    const EdgeScan open_scan = make_scan(open_window);
    if (check_neighbor_count(epoch, select_edges(edges, open_scan), open_scan))
      ++indexed_distinct_count_;
    const std::int64_t number = draw_below(1000);
    if (draw_below(3) == 0)
      scan.neighbor = catalog_->make_key(LabelId(1), Scalar::make_int(number % 97));
    if (draw_below(3) == 0)
      scan.edge_id = ValueRange::make_equal(Scalar::make_int(make_random_id(number / 2)));
    if (draw_below(8) == 0) scan.edge_id.lower = Scalar::make_int(number);
    scan.is_descending = draw_below(2) == 0;
    check_edges(epoch, edges, scan, 1 + draw_below(300));
    check_sums(epoch, edges, filters);
  }

  void check_changing_list();

  void restart_replica(Epoch epoch) {
    replicas_[1] = *load_checkpoint(write_checkpoint(*replicas_[0], epoch));
  }

  CatalogPtr catalog_;
  std::array<std::unique_ptr<Partition>, 2> replicas_;
  std::mt19937_64 random_{static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed))};
  int id_bit_count_ = 64;
  Edges edges_;
  std::string records_;
  TimestampMs timestamp_ = kStartTime;
  WorkBudget work_ = 0;
  int indexed_distinct_count_ = 0;
};

TEST_F(TimeOrderTest, WindowsAndLookupsDoNotScanTheList) {
  constexpr std::int64_t kDegree = 20'000;
  create_replicas(0);
  const Epoch old_epoch = create_hub(kDegree);
  restart_replica(old_epoch);
  const Edges old_edges = edges_;
  for (std::int64_t number = 1; number < kDegree / 4; number += 100) {
    write_edge(Operation::kDeleteEdge, {make_random_id(number), number});
    write_edge(Operation::kUpsertEdge, {make_random_id(number + 1), number + 1},
               {{kAt, Scalar::make_timestamp(kStartTime - number)}});
  }
  delete_neighbor(7);
  const Epoch new_epoch = commit_epoch();
  for (const auto& [epoch, edges] :
       {std::pair(old_epoch, old_edges), std::pair(new_epoch, edges_)}) {
    check_edges(epoch, edges, make_scan({make_window(kStartTime + 9000, kStartTime + 9010)}));
    EXPECT_LT(work_, 200);
    const Filters no_filters;
    for (const std::int64_t number : {101, 102, 103}) {
      EdgeScan scan = make_scan(no_filters);
      scan.edge_id = ValueRange::make_equal(Scalar::make_int(make_random_id(number)));
      check_edges(epoch, edges, scan);
      EXPECT_LT(work_, 1500);
      scan.edge_id = {};
      scan.neighbor = catalog_->make_key(LabelId(1), Scalar::make_int(number));
      check_edges(epoch, edges, scan);
      EXPECT_LT(work_, 1500);
    }
    check_sums(epoch, edges, {make_window(kStartTime + 5, kStartTime + 19'000)});
    check_sums(epoch, edges, {{kDeclined, ValueRange::make_equal(Scalar::make_bool(true))}});
  }
}

TEST_F(TimeOrderTest, CountsNeighborsWithEqualHashesWithoutAScan) {
  // Among 30,000 neighbors, about 27 pairs share their 24-bit hash.
  constexpr std::int64_t kNeighborCount = 30'000;
  create_replicas(0);
  for (const Operation operation : {Operation::kUpsertEdge, Operation::kDeleteEdge}) {
    const std::int64_t step = operation == Operation::kUpsertEdge ? 1 : 7;
    for (std::int64_t number = 0; number < kNeighborCount + 5000; number += step) {
      std::vector<PropertyUpdate> updates;
      if (step == 1)
        updates.push_back({kAt, Scalar::make_timestamp(kStartTime + draw_below(9000))});
      write_edge(operation, {make_random_id(number), number % kNeighborCount}, updates);
    }
    const Epoch epoch = commit_epoch();
    if (step == 1) restart_replica(epoch);
    for (const TimestampMs offset : {0, 4000, 8990}) {
      const Filters filters{make_window(kStartTime + offset, kStartTime + 8995)};
      const EdgeScan scan = make_scan(filters);
      EXPECT_TRUE(check_neighbor_count(epoch, select_edges(edges_, scan), scan));
    }
  }
}

TEST_F(TimeOrderTest, CountsANeighborWithTheHashOfAFrequentOneWithoutAScan) {
  std::map<std::int64_t, std::int64_t> neighbors_by_hash;
  std::int64_t rare_neighbor = 0;
  std::int64_t frequent_neighbor = 0;
  while (frequent_neighbor == rare_neighbor) {
    const auto entry = graph_internal::ListIndex::make_neighbor_entry({0, ++rare_neighbor});
    frequent_neighbor = neighbors_by_hash.emplace(entry.code, rare_neighbor).first->second;
  }
  create_replicas(250);
  for (std::int64_t number = 0; number <= 500; ++number) {
    write_edge(Operation::kUpsertEdge,
               {make_random_id(number), number < 500 ? frequent_neighbor : rare_neighbor},
               {{kAt, Scalar::make_timestamp(kStartTime + number)}});
  }
  EXPECT_TRUE(check_neighbor_count(commit_epoch(), edges_, make_scan({})));
}

TEST_F(TimeOrderTest, CountsTheNeighborsOfAPastWindowInShortStepsBetweenEpochs) {
  create_replicas(0);
  const Epoch epoch = create_hub(20'000);
  const Filters filters{make_window(kStartTime, kStartTime + 15'000)};
  DistinctCount count;
  for (std::int64_t number = 0; !count.is_done(); ++number) {
    WorkBudget budget = 500;
    replicas_[0]->get_snapshot(epoch)->advance_distinct_count(make_scan(filters), {}, count,
                                                              budget);
    EXPECT_GT(budget, -1000);
    write_edge(Operation::kDeleteEdge, {make_random_id(number * 7), number * 7});
    commit_epoch();
  }
  EXPECT_EQ(count.result, 4950U);
}

TEST_F(TimeOrderTest, FindsEdgesAmongManyWithOneIdOrOneNeighbor) {
  create_replicas(250);
  const auto make_edge = [&](std::int64_t number) {
    return EdgeIdentity(make_random_id(number % 3 == 0 ? 0 : number), number % 3 == 1 ? 1 : number);
  };
  const Filters no_filters;
  for (std::int64_t number = 0; number < 3000; ++number) {
    write_edge(Operation::kUpsertEdge, make_edge(number),
               {{kAt, Scalar::make_timestamp(kStartTime + number)}});
  }
  restart_replica(commit_epoch());
  // The indexes shrink to a twentieth.
  for (std::int64_t first = 0; first < 2850; first += 950) {
    for (std::int64_t number = first; number < first + 950; ++number)
      write_edge(Operation::kDeleteEdge, make_edge(number));
    const Epoch epoch = commit_epoch();
    for (const auto& replica : replicas_) {
      replica->advance_horizon(epoch);
      finish_maintenance(*replica);
    }
    EdgeScan scan = make_scan(no_filters);
    check_edges(epoch, edges_, scan);
    scan.edge_id = ValueRange::make_equal(Scalar::make_int(make_random_id(0)));
    check_edges(epoch, edges_, scan);
    scan.neighbor = catalog_->make_key(LabelId(1), Scalar::make_int(2997));
    check_edges(epoch, edges_, scan);
    EXPECT_LT(work_, 500);
  }
}

TEST_F(TimeOrderTest, DescendingScanStartsWithTheNewestEdges) {
  create_replicas(0);
  create_hub(2000);
  const Filters filters;
  EdgeScan scan = make_scan(filters);
  scan.is_descending = true;
  ScanCursor cursor;
  WorkBudget budget = 100;
  std::vector<TimestampMs> offsets;
  replicas_[0]->get_latest_snapshot().scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
    offsets.push_back(edge.get_property(kAt).bits - kStartTime - kTtlMs);
    return offsets.size() < 3;
  });
  EXPECT_EQ(offsets, (std::vector<TimestampMs>{1900, 1800, 1700}));
}

TEST_F(TimeOrderTest, PurgesDeletedNeighborsBeforeTheSweep) {
  create_replicas(250);
  create_hub(4000);
  for (std::int64_t id = 0; id < 600; ++id) delete_neighbor(id);
  const Epoch epoch = commit_epoch();
  check_sums(epoch, edges_, {});
  EXPECT_FALSE(check_neighbor_count(epoch, edges_, make_scan({})));
  for (const auto& replica : replicas_) finish_maintenance(*replica);
  EXPECT_EQ(replicas_[0]->get_statistics().tombstone_count, 600U);
  check_sums(epoch, edges_, {});
  EXPECT_TRUE(check_neighbor_count(commit_epoch(), edges_, make_scan({})));
}

TEST_F(TimeOrderTest, DeletesDoNotScanAListWhoseTimesAreEqual) {
  create_replicas(250);
  for (std::int64_t id = 0; id < 4000; ++id)
    write_edge(Operation::kUpsertEdge, {make_random_id(id), id},
               {{kAt, Scalar::make_timestamp(kStartTime)}});
  commit_epoch();
  finish_maintenance(*replicas_[0]);
  for (std::int64_t id = 0; id < 200; ++id) delete_neighbor(id);
  const Epoch epoch = commit_epoch();
  const WorkBudget initial_work = thread_charged_work;
  finish_maintenance(*replicas_[0]);
  EXPECT_LT(thread_charged_work - initial_work, 100'000);
  check_sums(epoch, edges_, {});
}

TEST_F(TimeOrderTest, CountsNeighborsOfASplitHubOnceItsForeignRowsArePurged) {
  create_replicas(250, 2);
  const Epoch epoch = create_hub(1000);
  Catalog catalog = *catalog_;
  catalog.split_nodes = {{NodeKey{}, epoch + 1, epoch + 1}};
  catalog_ = std::make_shared<const Catalog>(catalog);
  std::erase_if(edges_, [&](const auto& edge) {
    return catalog.get_owner(catalog.make_key(LabelId(1), Scalar::make_int(edge.first.second))) !=
           replicas_[0]->get_id();
  });
  const Epoch cutover = commit_epoch();
  check_sums(cutover, edges_, {});
  EXPECT_FALSE(check_neighbor_count(cutover, edges_, make_scan({})));
  for (const auto& replica : replicas_) {
    replica->advance_horizon(cutover);
    finish_maintenance(*replica);
  }
  check_sums(cutover, edges_, {});
  EXPECT_TRUE(check_neighbor_count(commit_epoch(), edges_, make_scan({})));
}

TEST_F(TimeOrderTest, ReleasesTheIndexesOfAnExpiredOrDeletedList) {
  for (const bool deletes_hub : {false, true}) {
    create_replicas(250);
    std::vector<std::uint64_t> byte_counts;
    for (int round = 0; round < 2; ++round) {
      for (int count = 0; count < 1000; ++count) {
        write_edge(Operation::kUpsertEdge, {make_random_id(count), 0},
                   {{kAt, Scalar::make_timestamp(timestamp_)}});
      }
      commit_epoch();
      if (deletes_hub)
        append_record({Operation::kDeleteNode, {LabelId(), Scalar::make_int(0)}}, records_);
      timestamp_ += deletes_hub ? 1 : kTtlMs;
      for (int sweep = 0; sweep < 3; ++sweep) {
        replicas_[0]->advance_horizon(commit_epoch());
        finish_maintenance(*replicas_[0]);
      }
      EXPECT_EQ(replicas_[0]->get_statistics().half_edge_count, 0U);
      byte_counts.push_back(replicas_[0]->get_statistics().graph_used_bytes);
    }
    EXPECT_EQ(byte_counts[0], byte_counts[1]);
  }
}

TEST_F(TimeOrderTest, ReordersTheIntIdsOfAVersion1Checkpoint) {
  using namespace graph_internal;
  create_replicas(0);
  create_hub(1000);
  for (const std::int64_t id : {kMinCell, std::int64_t{5}, kMaxCell}) {
    edges_[{id, 0}] = {};
    edges_[{id, 1}] = {Scalar::make_timestamp(kStartTime)};
  }
  std::string chunk;
  ByteWriter writer(chunk);
  encode_value(writer, CheckpointTag::kHeader);
  encode_value(writer, std::uint32_t{1});
  encode_value(writer,
               CheckpointHeader{.epoch = Epoch(1), .timestamp = timestamp_, .catalog = *catalog_});
  encode_value(writer, CheckpointTag::kNode);
  encode_value(writer, CheckpointNode{});
  encode_value(writer, CheckpointTag::kList);
  encode_value(writer, make_scan({}).list);
  Arena arena;
  RowBuffer rows;
  for (const auto& [edge, properties] : edges_) {
    EdgeRow row;
    reset_row({edge.first, edge.second}, kLeadingColumnCount, row);
    for (const Scalar& value : properties) row.push_back(encode_cell(value, arena));
    rows.reset_rows(row.size());
    rows.insert_row(0, row);
    encode_value(writer, CheckpointTag::kBlock);
    EdgeBlock::create_block(rows, 0, 1, arena)->write_block(1, writer);
  }
  encode_value(writer, CheckpointTag::kEnd);
  for (auto& replica : replicas_) replica = get_or_throw(load_checkpoint({chunk}));

  check_edges(Epoch(1), edges_, make_scan({}));
  check_edges(Epoch(1), edges_, make_scan({make_window(kStartTime + 500, kStartTime + 510)}));
  EXPECT_LT(work_, 120);
  while (!edges_.empty()) write_edge(Operation::kDeleteEdge, EdgeIdentity(edges_.begin()->first));
  check_edges(commit_epoch(), {}, make_scan({}));
}

// The hub grows and shrinks, so that blocks and branches split, merge and are freed. The replicas
// differ in their maintenance and restarts.
void TimeOrderTest::check_changing_list() {
  create_replicas(250);
  std::deque<std::pair<Epoch, Edges>> history;
  for (int round = 0; round < 400 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    timestamp_ += round == 190 ? 3 * kTtlMs : 1000;
    std::erase_if(edges_, [&](const auto& edge) { return is_expired(edge.second); });
    for (std::int64_t count = draw_below(3) == 0 ? 100 : 3; count > 0; --count) {
      write_random_edge((draw_below(10) > 0) == (round / 100 % 2 == 0), round > 240);
      if (draw_below(100) == 0) delete_neighbor(draw_below(97));
    }
    history.emplace_back(commit_epoch(), edges_);
    const bool restarts = draw_below(40) == 0;
    if (restarts) restart_replica(history.back().first);
    while (history.size() > (restarts ? 1 : 8)) history.pop_front();
    for (const auto& replica : replicas_) {
      replica->advance_horizon(history.front().first);
      if (draw_below(3) == 0) replica->run_maintenance_step(draw_below(2) == 0 ? 100 : 20'000);
      if (const auto step = replica->verify_indexes(100'000); !step)
        ADD_FAILURE() << step.get_error().message;
    }
    for (int read = 0; read < 4; ++read) {
      const auto& [epoch, edges] = history[draw_below(std::ssize(history))];
      check_random_reads(epoch, edges);
    }
  }
}

TEST_F(TimeOrderTest, ReadsEqualReferenceWithWideIds) {
  check_changing_list();
  EXPECT_GT(indexed_distinct_count_, 400);
}

TEST_F(TimeOrderTest, ReadsEqualReferenceWithSmallIds) {
  id_bit_count_ = 32;
  check_changing_list();
  EXPECT_EQ(indexed_distinct_count_, 0);
}

TEST_F(TimeOrderTest, NarrowWindowOfSmallRandomIdsDoesNotScanTheList) {
  id_bit_count_ = 32;
  create_replicas(0);
  const Epoch epoch = create_hub(20'000);
  restart_replica(epoch);
  for (const TimestampMs begin : {5, 9000, 17'000, 19'000}) {
    check_edges(epoch, edges_,
                make_scan({make_window(kStartTime + begin, kStartTime + begin + 10)}));
    EXPECT_LT(work_, 1000);
  }
}

}  // namespace
}  // namespace epochgraph::graph_test
