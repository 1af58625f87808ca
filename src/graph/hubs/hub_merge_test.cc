// The interleavings of a merge that random tests reach rarely, and the costs of split nodes.
#include <gtest/gtest.h>

#include "graph/distinct/distinct_count.h"
#include "graph/hubs/edge_page_reader.h"
#include "graph/test_support.h"
#include "model/hub_copier.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

constexpr std::string_view kSchema = R"({
  "nodes": {"Card": {"id": "int"}, "Shop": {"id": "int"}},
  "edges": {"PAID": {"endpoints": [["Card", "Shop"]], "id": "int",
                     "props": {"at": "timestamp", "total": "int"},
                     "merge": {"at": "min", "total": "sum"},
                     "ttl": {"property": "at", "duration": "PT1S"}}}})";
constexpr LabelId kCard(0);
constexpr LabelId kShop(1);
constexpr PropertyId kTotal(1);
constexpr AdjacencyKey kPayments{EdgeTypeId(0), EdgeDirection::kIncoming, kCard};
constexpr std::int64_t kFirstWideId = std::int64_t{1} << 50;  // Such edges are in time order.

using Totals = std::map<std::int64_t, std::int64_t>;  // By payment number.

class HubMergeTest : public testing::Test {
 protected:
  HubMergeTest() {
    for (PartitionId id; id.value < 2; ++id)
      partitions_.push_back(std::make_unique<Partition>(id, std::make_shared<Catalog>(catalog_)));
  }

  NodeKey find_card(PartitionId partition) const {
    NodeKey key{0, 0, kCard};
    while (catalog_.get_owner(key) != partition) ++key.low;
    return key;
  }

  // Adds 1 to the total of a payment of `card_`, or deletes the payment if `time` is null.
  void append_payment(std::int64_t number, std::optional<TimestampMs> time) {
    Record record{time ? Operation::kUpsertEdge : Operation::kDeleteEdge,
                  {kCard, Scalar::make_int(static_cast<std::int64_t>(card_.low))},
                  {kShop, Scalar::make_int(static_cast<std::int64_t>(hub_.low))},
                  EdgeTypeId(0),
                  Scalar::make_int(kFirstWideId + number)};
    if (time)
      record.properties = {{PropertyId(0), Scalar::make_timestamp(*time)},
                           {kTotal, Scalar::make_int(1)}};
    append_record(record, records_);
  }

  void commit_epoch(const std::optional<EdgePage>& page = std::nullopt) {
    ++epoch_;
    std::string copies;
    if (page) copier_->consume_page(remote_, *page, catalog_, now_, copies);
    if (copier_) copier_->record_changes(epoch_, records_, catalog_);
    const std::string records = std::exchange(records_, {});
    const SlicedRecords slices(std::array{std::string_view(records)}, catalog_,
                               SliceLayout::kSelfContained, copies);
    const auto catalog = catalog_.version == epoch_ ? std::make_shared<Catalog>(catalog_) : nullptr;
    for (const auto& partition : partitions_)
      partition->apply_epoch(epoch_, now_, catalog, slices.copy_slice(partition->get_id()));
  }

  void commit_catalog() {
    catalog_.version = epoch_ + 1;
    commit_epoch();
    for (const auto& partition : partitions_) finish_maintenance(*partition);
  }

  void split_nodes(const std::vector<NodeKey>& keys) {
    const Epoch prepare_epoch = epoch_ + 1;
    const std::vector<SplitNode> earlier_nodes = catalog_.split_nodes.get_nodes();
    for (const Epoch cutover_epoch : {Epoch(), prepare_epoch + 1}) {
      std::vector<SplitNode> nodes = earlier_nodes;
      for (const NodeKey& key : keys) nodes.push_back({key, prepare_epoch, cutover_epoch});
      catalog_.split_nodes = SplitNodeSet(std::move(nodes));
      commit_catalog();
    }
  }

  void begin_merge() {
    if (!catalog_.is_split(hub_)) split_nodes({hub_});
    catalog_.merging_node = hub_;
    commit_catalog();
    copier_.emplace(catalog_);
  }

  EdgePage read_page(WorkBudget budget = kUnlimitedWork) const {
    return read_edge_page(partitions_[remote_.value]->get_latest_snapshot(),
                          copier_->make_query(remote_, epoch_), budget)
        .value();
  }

  void copy_remaining_edges() {
    while (!copier_->is_complete()) commit_epoch(read_page());
  }

  void end_merge() {
    copy_remaining_edges();
    copier_.reset();
    catalog_ = finish_merge(catalog_);
    commit_catalog();
  }

  Totals read_totals(PartitionId partition, Epoch epoch, const EdgeScan& scan) const {
    Totals totals;
    ScanCursor cursor;
    WorkBudget budget = kUnlimitedWork;
    const Snapshot snapshot = *partitions_[partition.value]->get_snapshot(epoch);
    snapshot.scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
      return totals.emplace(edge.get_id().bits - kFirstWideId, edge.get_property(kTotal).bits)
          .second;
    });
    return totals;
  }
  Totals read_owner_totals() const { return read_totals(owner_, epoch_, {hub_, kPayments}); }

  Catalog catalog_ = make_catalog(kSchema, 2);
  NodeKey hub_{0, 0, kShop};
  const PartitionId owner_ = catalog_.get_owner(hub_);
  const PartitionId remote_{1 - owner_.value};
  NodeKey card_ = find_card(remote_);
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::optional<HubCopier> copier_;
  std::string records_;
  Epoch epoch_;
  TimestampMs now_ = 0;
};

TEST_F(HubMergeTest, FinishesWhileEveryEpochAddsToOneSum) {
  append_payment(1, 0);
  begin_merge();
  const EdgePage page = read_page();
  append_payment(1, 0);
  commit_epoch();
  append_payment(1, 0);
  commit_epoch(page);
  ASSERT_TRUE(copier_->is_complete());
  const Epoch split_epoch = epoch_;
  end_merge();
  EXPECT_EQ(read_owner_totals(), (Totals{{1, 3}}));
  EXPECT_EQ(read_totals(remote_, split_epoch, {hub_, kPayments}), (Totals{{1, 3}}));
  EXPECT_EQ(read_totals(owner_, split_epoch, {hub_, kPayments}), Totals());
}

TEST_F(HubMergeTest, CopiesEdgeThatMovesBehindTheCursor) {
  for (const int number : {1, 2, 3}) append_payment(number, 100 * number);
  begin_merge();
  commit_epoch(read_page(1));
  append_payment(3, 0);
  commit_epoch();
  end_merge();
  EXPECT_EQ(read_owner_totals(), (Totals{{1, 1}, {2, 1}, {3, 2}}));
}

TEST_F(HubMergeTest, DeletesPartialRowThatOutlivesItsEdge) {
  append_payment(1, 0);
  begin_merge();
  append_payment(1, 5000);
  commit_epoch();
  now_ = 2000;
  commit_epoch();
  end_merge();
  EXPECT_EQ(read_owner_totals(), Totals());
}

TEST_F(HubMergeTest, DoesNotReplayUpsertOntoRowThatHasExpiredSince) {
  append_payment(1, 0);
  begin_merge();
  const EdgePage page = read_page();
  append_payment(1, 5000);
  commit_epoch();
  now_ = 2000;
  commit_epoch(page);
  end_merge();
  EXPECT_EQ(read_owner_totals(), Totals());
}

TEST_F(HubMergeTest, MovesEdgesBetweenTwoHubsWithoutRevivingStaleRows) {
  append_payment(1, 0);
  append_payment(2, 0);
  catalog_.split_nodes = {{card_, epoch_ + 1, Epoch()}};
  split_nodes({hub_});
  catalog_.split_nodes = {{card_, Epoch(1), epoch_ + 1}, *catalog_.find_split_node(hub_)};
  append_payment(1, std::nullopt);
  commit_catalog();
  begin_merge();
  end_merge();
  const EdgeScan card_scan{card_, {EdgeTypeId(0), EdgeDirection::kOutgoing, kShop}};
  EXPECT_EQ(read_owner_totals(), (Totals{{2, 1}}));
  EXPECT_EQ(read_totals(owner_, epoch_, card_scan), (Totals{{2, 1}}));
  EXPECT_EQ(read_totals(remote_, epoch_, card_scan), Totals());
}

TEST_F(HubMergeTest, OwnerSkipsStaleAndCopiedRowsAtNoCost) {
  for (int number = 0; number < 5000; ++number) append_payment(number, number);
  card_ = find_card(owner_);
  append_payment(-1, 0);
  const auto measure_read_work = [&] {
    const WorkBudget start_work = thread_charged_work;
    EXPECT_EQ(read_owner_totals(), (Totals{{-1, 1}}));
    return thread_charged_work - start_work;
  };
  split_nodes({hub_});
  EXPECT_LT(measure_read_work(), 100);
  begin_merge();
  copy_remaining_edges();
  EXPECT_LT(measure_read_work(), 100);
}

TEST_F(HubMergeTest, ShortFragmentHasAnIndexOfRepeats) {
  for (int number = 0; number < 1000; ++number) append_payment(number, number);
  split_nodes({hub_});
  DistinctCount count;
  WorkBudget budget = kUnlimitedWork;
  partitions_[remote_.value]->get_snapshot(epoch_)->advance_distinct_count({hub_, kPayments}, {},
                                                                           count, budget);
  EXPECT_EQ(count.result, 1U);
  EXPECT_EQ(count.source, DistinctCount::Source::kRepeatIndex);
}

TEST_F(HubMergeTest, SplitsThousandsOfNodesWithWorkProportionalToTheGraph) {
  constexpr int kHubCount = 4096;
  std::vector<NodeKey> hubs;
  for (hub_.low = 0; hub_.low < kHubCount; ++hub_.low) {
    append_payment(1, 0);
    hubs.push_back(hub_);
  }
  commit_epoch();
  const WorkBudget start_work = thread_charged_work;
  split_nodes(hubs);
  EXPECT_LT(thread_charged_work - start_work, 200 * kHubCount);
  for (const NodeKey& hub : hubs) {
    ASSERT_EQ(read_totals(remote_, epoch_, {hub, kPayments}), (Totals{{1, 1}}));
    ASSERT_EQ(read_totals(owner_, epoch_, {hub, kPayments}), Totals());
  }
}

}  // namespace
}  // namespace epochgraph::graph_test
