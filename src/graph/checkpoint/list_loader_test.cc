// The migration of version 1 lists with string ids.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "graph/checkpoint/checkpoint_format.h"
#include "graph/test_support.h"

namespace epochgraph::graph_test {
namespace {

using namespace graph_internal;

constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int"}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "string",
                  "props": {"amount": "float", "text": "string"}}}})";

// `edges` are self-loops of `node`, by their version 1 keys.
std::string write_version_1_checkpoint(const Catalog& catalog, const NodeKey& node,
                                       const std::map<EdgeKey, Record>& edges) {
  std::string chunk;
  ByteWriter writer(chunk);
  encode_value(writer, CheckpointTag::kHeader);
  encode_value(writer, std::uint32_t{1});
  encode_value(writer, CheckpointHeader{.epoch = Epoch(1), .catalog = catalog});
  encode_value(writer, CheckpointTag::kNode);
  encode_value(writer, CheckpointNode{.key = node});
  Arena arena;
  RowBuffer rows;
  for (const EdgeDirection direction : {EdgeDirection::kOutgoing, EdgeDirection::kIncoming}) {
    encode_value(writer, CheckpointTag::kList);
    encode_value(writer, AdjacencyKey{.direction = direction});
    for (const auto& [key, edge] : edges) {
      const Scalar& text = edge.properties[1].value;
      EdgeRow row;
      reset_row(key, kEdgeIdTextColumn, row);
      row.insert(row.end(), {Cell::make_value(0), encode_cell(edge.properties[0].value, arena),
                             Cell{0, text.is_null()}});
      rows.reset_rows(row.size());
      rows.insert_row(0, row);
      encode_value(writer, CheckpointTag::kBlock);
      EdgeBlock::create_block(rows, 0, 1, arena)->write_block(1, writer);
      writer.write_string(edge.edge_id.text);
      if (!text.is_null()) writer.write_string(text.text);
    }
  }
  encode_value(writer, CheckpointTag::kEnd);
  return chunk;
}

TEST(ListLoaderTest, Version1UuidsLoadAsIfTheirRecordsWereApplied) {
  const auto catalog = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  const NodeReference node{LabelId(), Scalar::make_int(0)};
  const NodeKey node_key = catalog->make_key(node.label, node.id);
  std::deque<std::string> ids;
  std::map<EdgeKey, Record> edges;
  std::string records;
  for (int number = 0; number < 400; ++number) {
    const Scalar id = Scalar::make_string(ids.emplace_back(fmt::format(
        "{}-0000-4000-8000-{:012x}", number % 4 == 0 ? "ABCDEF01" : "abcdef01", number)));
    const Record edge{Operation::kUpsertEdge,
                      node,
                      node,
                      EdgeTypeId(),
                      id,
                      {{PropertyId(0), Scalar::make_float(0.5 - number)},
                       {PropertyId(1), number % 3 == 0 ? Scalar{} : id}}};
    const auto text_hash = static_cast<std::int64_t>(catalog->make_key(LabelId(), id).low);
    edges[EdgeKey::make_key(text_hash, node_key)] = edge;
    append_record(edge, records);
  }
  Partition applied(PartitionId(), catalog);
  applied.apply_epoch(Epoch(1), 0, nullptr, records);
  const std::uint64_t expected_hash = finish_hash(GraphHasher(applied.get_latest_snapshot()));

  const std::unique_ptr<Partition> loaded =
      get_or_throw(load_checkpoint({write_version_1_checkpoint(*catalog, node_key, edges)}));
  EXPECT_EQ(finish_hash(GraphHasher(loaded->get_latest_snapshot())), expected_hash);
  loaded->apply_epoch(Epoch(2), 0, nullptr, records);
  EXPECT_EQ(finish_hash(GraphHasher(loaded->get_latest_snapshot())), expected_hash);
}

}  // namespace
}  // namespace epochgraph::graph_test
