#include "tools/recovery/known_history.h"

#include <gmock/gmock.h>

#include "model/record.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

// A WAL from before cluster version 3 has no position slice, so only its records show this.
TEST(PartitionEpochsTest, RecordsOfOnePartitionRevealAnotherThatLacksTheEpoch) {
  Catalog catalog;
  catalog.topology.partitions.resize(2);
  catalog = *apply_schema(catalog, *parse_schema_json(R"({"nodes":{"A":{"id":"int"}},
      "edges":{"E":{"endpoints":[["A","A"]]}}})"));
  const auto find_owned_node = [&](PartitionId partition) {
    NodeReference node{LabelId(0), Scalar::make_int(0)};
    while (catalog.get_owner(catalog.make_key(node.label, node.id)) != partition) ++node.id.bits;
    return node;
  };
  const PartitionId lagging(0);
  const PartitionId current(1);
  const PartitionEpochs epochs{{Epoch(5), Epoch(6)}, std::make_shared<const Catalog>(catalog)};
  const auto find_partition = [&](Epoch epoch, PartitionId target_owner) {
    std::string records;
    append_record({.operation = Operation::kUpsertEdge,
                   .node = find_owned_node(current),
                   .target = find_owned_node(target_owner),
                   .edge_type = EdgeTypeId(0)},
                  records);
    return epochs.find_incomplete_partition(epoch, false, std::array{std::string_view(records)});
  };
  EXPECT_EQ(find_partition(Epoch(6), lagging), lagging);
  EXPECT_EQ(find_partition(Epoch(6), current), std::nullopt);
  EXPECT_EQ(find_partition(Epoch(5), lagging), std::nullopt);
  EXPECT_EQ(epochs.find_incomplete_partition(Epoch(6), true, {}), lagging);
}

}  // namespace
}  // namespace epochgraph
