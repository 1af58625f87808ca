// What IndexVerifier detects. partition_model_test.cc and time_order_test.cc check that it accepts
// correct partitions.
#include "graph/maintenance/index_verifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/adjacency/edge_branch.h"
#include "graph/apply/applier.h"
#include "graph/maintenance/schema_purger.h"
#include "graph/test_support.h"
#include "model/event_parser.h"

namespace epochgraph::graph_test {
namespace {

using namespace graph_internal;
using testing::HasSubstr;

constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int", "props": {"a": "int"}, "index": ["a"]}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "int",
                  "props": {"at": "timestamp", "flag": "bool", "amount": "int"}}}})";

class IndexVerifierTest : public testing::Test {
 protected:
  // Node 0 gets a list that is long enough for a neighbor index, or for a window index if its ids
  // are small. Each id is shared by `edges_per_id` edges.
  void create_hub(std::int64_t first_edge_id, std::int64_t edges_per_id = 1) {
    std::string records;
    const auto append_event = [&](const std::string& event) {
      records += get_or_throw(parse_event_message(event, catalog_->schema)).records;
    };
    append_event(R"({"op":"upsert_node","label":"N","id":0,"props":{"a":7}})");
    for (std::int64_t index = 0; index < 17'000; ++index) {
      append_event(fmt::format(R"({{"op":"upsert_edge","type":"E","from":{{"label":"N","id":0}},)"
                               R"("to":{{"label":"N","id":{}}},"id":{},"props":{{"at":{},)"
                               R"("flag":true,"amount":{}}}}})",
                               1 + index % 500, first_edge_id + index / edges_per_id,
                               1'700'000'000'000 + index * 7919 % 17'000,
                               index % 2 == 0 ? "null" : "5"));
    }
    Applier applier(store_);
    applier.begin_epoch(Epoch(1), 1, nullptr, records, {});
    applier.apply_step(kUnlimitedWork);
    ASSERT_EQ(find_damage(), "");
  }

  std::string find_damage() const {
    WorkBudget budget = kUnlimitedWork;
    const Result<std::uint64_t> result = IndexVerifier(store_).run_step(budget);
    return result ? "" : result.get_error().message;
  }

  EdgeBranch& get_root() const {
    return *store_.find_live_node(NodeRole::kOwned, hub_)->get_lists()[0].tree.get_branch();
  }

  // Flips the lowest bit of the value of the first entry.
  static void corrupt_entry(const PairSet& set) {
    EdgeKey key = find_block(set.get_tree(), kMinEdgeKey).block->get_key(0);
    const_cast<PairSet&>(set).remove_entry({key.id, key.neighbor_low});
    const_cast<PairSet&>(set).add_entry({key.id, key.neighbor_low ^ 1});
  }

  void corrupt_entry(const HashedPairSet& set, PairSet::Entry (*make_entry)(const EdgeKey&)) const {
    const auto [code, value] =
        make_entry(find_block(get_root().children[0].tree, kMinEdgeKey).block->get_key(0));
    const_cast<HashedPairSet&>(set).remove_entry({code, value});
    const_cast<HashedPairSet&>(set).add_entry({code, value ^ 1});
  }

  static constexpr std::int64_t kWideId = std::int64_t{1} << 50;
  const CatalogPtr catalog_ = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  const NodeKey hub_ = catalog_->make_key(LabelId(), Scalar::make_int(0));
  Store store_{PartitionId(), EpochState{.catalog = catalog_}};
};

TEST_F(IndexVerifierTest, AcceptsEdgesThatShareAnId) {
  create_hub(kWideId, 100);
  EXPECT_EQ(find_damage(), "");
}

TEST_F(IndexVerifierTest, AcceptsPurgedPropertiesButStillVerifiesRowCounts) {
  create_hub(kWideId);
  const Schema schema = get_or_throw(parse_schema_json(R"({
      "nodes": {"N": {"id": "int", "props": {"a": "int"}, "index": ["a"]}},
      "edges": {"E": {"endpoints": [["N", "N"]], "id": "int", "props": {"at": "timestamp"}}}})"));
  Applier applier(store_);
  applier.begin_epoch(
      Epoch(2), 1,
      std::make_shared<const Catalog>(*apply_schema(*catalog_, schema, SchemaConsent::kDataLoss)),
      {}, {});
  applier.apply_step(kUnlimitedWork);
  while (store_.epochs.size() > 1) store_.epochs.pop_front();
  WorkBudget budget = kUnlimitedWork;
  SchemaPurger purger(store_);
  ASSERT_TRUE(purger.has_work({}));
  while (purger.has_work({})) purger.run_step(budget, {});
  EXPECT_EQ(find_damage(), "");
  ++get_root().children.front().row_count;
  EXPECT_THAT(find_damage(), HasSubstr("row counts"));
}

TEST_F(IndexVerifierTest, DetectsRetiredEntryOfCurrentValue) {
  create_hub(0);
  store_.indexes.begin()->second.retire_value(Scalar::make_int(7), hub_, store_.log.get_end(),
                                              store_.log.get_end());
  EXPECT_THAT(find_damage(), HasSubstr("the index of N.a"));
}

TEST_F(IndexVerifierTest, DetectsWrongBranchKey) {
  create_hub(0);
  ++get_root().children[1].first_key.id;
  EXPECT_THAT(find_damage(), HasSubstr("branch keys"));
}

TEST_F(IndexVerifierTest, DetectsNarrowedRange) {
  create_hub(0);
  --get_root().get_ranges(1).back().max;
  EXPECT_THAT(find_damage(), HasSubstr("value ranges"));
}

TEST_F(IndexVerifierTest, DetectsWrongNullFlag) {
  create_hub(0);
  get_root().non_null_columns = 0xffff;
  EXPECT_THAT(find_damage(), HasSubstr("value ranges"));
}

TEST_F(IndexVerifierTest, DetectsWrongRowCount) {
  create_hub(kWideId);
  ++get_root().children.back().row_count;
  EXPECT_THAT(find_damage(), HasSubstr("row counts"));
}

TEST_F(IndexVerifierTest, DetectsDamagedIdIndex) {
  create_hub(kWideId);
  corrupt_entry(get_root().list_index->get_id_index(), ListIndex::make_id_entry);
  EXPECT_THAT(find_damage(), HasSubstr("indexes"));
}

TEST_F(IndexVerifierTest, DetectsDamagedNeighborIndex) {
  create_hub(kWideId);
  corrupt_entry(get_root().list_index->get_neighbor_index(), ListIndex::make_neighbor_entry);
  EXPECT_THAT(find_damage(), HasSubstr("indexes"));
}

TEST_F(IndexVerifierTest, DetectsDamagedWindowIndex) {
  create_hub(0);
  corrupt_entry(get_root().list_index->get_window_index()->entries);
  EXPECT_THAT(find_damage(), HasSubstr("indexes"));
}

}  // namespace
}  // namespace epochgraph::graph_test
