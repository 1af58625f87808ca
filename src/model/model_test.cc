#include <gmock/gmock.h>

#include "model/event_parser.h"
#include "model/keyed_delete.h"
#include "model/record.h"
#include "model/schema_change.h"
#include "model/schema_json.h"
#include "model/slicer.h"
#include "model/suppression.h"

namespace epochgraph {
namespace {

using testing::Each;
using testing::HasSubstr;

constexpr std::string_view kSchemaJson =
    R"({"nodes":{"A":{"id":"int","props":{"x":"float","y":"string"},"index":["x"]},)"
    R"("B":{"id":"string"}},"edges":{"E":{"endpoints":[["A","B"],["A","A"]],"id":"int",)"
    R"("props":{"at":"timestamp"},"ttl":{"property":"at","duration":"P1D"}}}})";

Catalog make_catalog() {
  Catalog catalog;
  catalog.topology.partitions.resize(4);
  return *apply_schema(catalog, *parse_schema_json(kSchemaJson));
}

std::vector<Record> decode_records(std::string_view records) {
  std::vector<Record> decoded;
  for (ByteReader reader(records); !reader.is_at_end();) {
    EXPECT_TRUE(decode_record(reader.read_string(), decoded.emplace_back()));
  }
  return decoded;
}

std::vector<std::size_t> count_sliced_records(const std::vector<Record>& records,
                                              const Catalog& catalog) {
  std::string sequence;
  for (const Record& record : records) append_record(record, sequence);
  std::vector<std::size_t> counts;
  for (const std::string& slice : slice_records(std::array{std::string_view(sequence)}, catalog)) {
    counts.push_back(decode_records(slice).size());
  }
  // Parts of any size add up to the slice.
  const SlicedRecords sliced(std::array{std::string_view(sequence)}, catalog, SliceLayout::kShared);
  for (PartitionId id; id.value < catalog.get_partition_count(); ++id) {
    for (const std::size_t max_bytes : {1, 20}) {
      std::string joined;
      SlicedRecords::Cursor cursor;
      for (std::string part; !(part = sliced.copy_slice_part(id, cursor, max_bytes)).empty();) {
        EXPECT_TRUE(part.size() <= max_bytes || decode_records(part).size() == 1);
        joined += part;
      }
      EXPECT_EQ(joined, sliced.copy_slice(id));
    }
  }
  return counts;
}

// The first node of label A that `partition` owns.
NodeReference find_owned_node(const Catalog& catalog, std::uint32_t partition) {
  NodeReference node{LabelId(0), Scalar::make_int(0)};
  while (catalog.get_owner(catalog.make_key(node.label, node.id)).value != partition)
    ++node.id.bits;
  return node;
}

TEST(SchemaTest, FormatsWhatItParses) {
  EXPECT_EQ(format_schema_json(*parse_schema_json(kSchemaJson)), kSchemaJson);
}

TEST(SchemaTest, ExtensionKeepsIdsWhateverTheDocumentOrder) {
  const Schema current = make_catalog().schema;
  const Schema extended =
      *change_schema(current, *parse_schema_json(R"({"nodes":{"C":{"id":"int"},"B":{"id":"string"},
        "A":{"id":"int","props":{"z":"int","y":"string","x":"float"},"index":["x","y"]}},
        "edges":{"E":{"endpoints":[["C","B"],["A","A"],["A","B"]],"id":"int",
          "props":{"n":"int","at":"timestamp"},"ttl":{"property":"at","duration":"PT24H"}}}})"));
  EXPECT_EQ(extended.find_label("C"), LabelId(2));
  EXPECT_EQ(find_property(extended.labels[0].properties, "z"), PropertyId(2));
  EXPECT_EQ(extended.edge_types[0].ttl, current.edge_types[0].ttl);
  EXPECT_EQ(extended.edge_types[0].endpoints[2], (EndpointPair{LabelId(2), LabelId(1)}));
  EXPECT_FALSE(change_schema(extended, current));
}

TEST(SchemaTest, ReplicatesOnlyIndexesOnNewProperties) {
  const Catalog catalog = make_catalog();
  Schema requested = catalog.schema;
  requested.labels[0].properties[1].is_indexed = true;
  const Catalog updated = *apply_schema(catalog, requested);
  EXPECT_TRUE(updated.is_replicated(LabelId(0), PropertyId(0)));
  EXPECT_FALSE(updated.is_replicated(LabelId(0), PropertyId(1)));
}

TEST(EventParserTest, EncodesEqualEventsIdentically) {
  const Schema schema = make_catalog().schema;
  const std::string text(300, 't');
  const EventBatch batch = *parse_event_lines(
      R"({"seq":7,"op":"upsert_node","label":"A","id":-1,"props":{"x":2,"y":")" + text + "\"}}",
      schema);
  EXPECT_EQ(batch.first_seq, 7U);
  EXPECT_EQ(batch.records,
            parse_event_message(R"([{"props":{"y":")" + text +
                                    R"(","x":2.0},"id":-1,"label":"A","op":"upsert_node"}])",
                                schema)
                ->records);
  const Record expected{.operation = Operation::kUpsertNode,
                        .node = {LabelId(0), Scalar::make_int(-1)},
                        .properties = {{PropertyId(0), Scalar::make_float(2)},
                                       {PropertyId(1), Scalar::make_string(text)}}};
  EXPECT_EQ(decode_records(batch.records), std::vector{expected});
}

TEST(EventParserTest, NamesTheCauseOfMalformedJson) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {R"({"x":NaN})", "near byte 6: JSON has no NaN"},
      {R"({"x":-Infinity})", "JSON has no NaN or Infinity"},
      {R"({"x":1,})", "a comma precedes"},
      {R"({'x':1})", "needs double quotes"},
      {"// comment", "JSON has no comments"},
      {"{}\r{}", "two objects are not separated"},
      {"[\n{}]", "each line must hold one whole event"},
      {"\x1f\x8b\x08", "compressed with gzip"}};
  for (const auto& [body, expected_message] : cases) {
    EXPECT_THAT(parse_event_lines(body, make_catalog().schema).get_error().message,
                HasSubstr(expected_message));
  }
}

TEST(EventParserTest, AcceptsAnIntegerOfAnySizeAsAFloat) {
  const auto parse_props = [](const std::string& props) {
    return parse_event_message(R"({"op":"upsert_node","label":"A","id":-1,"props":)" + props + "}",
                               make_catalog().schema);
  };
  const std::string text = R"({"y":"\"100000000000000000000\\","x":)";
  EXPECT_EQ(get_or_throw(parse_props(text + "-100000000000000000000}")).records,
            get_or_throw(parse_props(text + "-1e20}")).records);
  for (const std::string number : {"01", "-", "1e", "0100000000000000000000"}) {
    EXPECT_THAT(parse_props(text + number + "}").get_error().message, HasSubstr("malformed JSON"));
  }
  EXPECT_THAT(parse_props(R"({"y":1})").get_error().message, HasSubstr("its value is 1"));
}

TEST(EventParserTest, CountsBlankLinesInTheErrorLine) {
  const Result<EventBatch> batch = parse_event_lines(
      "\xef\xbb\xbf{\"seq\":1,\"op\":\"noop\"}\r\n\r\n{\"seq\":3,\"op\":\"noop\"}\r\n", Schema());
  EXPECT_THAT(batch.get_error().message, HasSubstr("line 3: \"seq\" must increase by 1"));
  EXPECT_EQ(batch.get_error().fields.at(0).value, 3);
}

TEST(SlicerTest, BroadcastsOnlyDeletesAndReplicatedProperties) {
  const Catalog catalog = make_catalog();
  const NodeReference node = find_owned_node(catalog, 1);
  const auto make_upsert = [&](std::uint16_t property) {
    return Record{.operation = Operation::kUpsertNode,
                  .node = node,
                  .properties = {{PropertyId(property), {}}}};
  };
  EXPECT_THAT(count_sliced_records({make_upsert(0), {Operation::kDeleteNode, node}, {}}, catalog),
              Each(2U));
  EXPECT_THAT(count_sliced_records({make_upsert(1)}, catalog), testing::ElementsAre(0, 1, 0, 0));
}

TEST(SlicerTest, MovesBothHalvesOfASplitNodesEdgeToTheNeighbor) {
  Catalog catalog = make_catalog();
  const NodeReference hub = find_owned_node(catalog, 0);
  const Record edge{Operation::kUpsertEdge, find_owned_node(catalog, 2), hub};
  EXPECT_THAT(count_sliced_records({edge, edge, edge}, catalog), testing::ElementsAre(3, 0, 3, 0));

  catalog.split_nodes = {{catalog.make_key(hub.label, hub.id), Epoch(1), Epoch(2)}};
  EXPECT_THAT(count_sliced_records({edge, edge, edge}, catalog), testing::ElementsAre(1, 0, 3, 0));
  EXPECT_THAT(count_sliced_records({edge, {Operation::kDeleteNode, hub}, edge}, catalog),
              testing::ElementsAre(3, 1, 3, 1));
}

TEST(RecordTest, CountsOnlyTheBytesOfNodeOperations) {
  const NodeReference node{LabelId(0), Scalar::make_int(1)};
  std::string records;
  append_record({Operation::kUpsertNode, node}, records);
  append_record({Operation::kUpsertEdge, node, node}, records);
  append_record({Operation::kNoop}, records);
  append_record({Operation::kDeleteNode, node}, records);
  EXPECT_EQ(count_node_record_bytes(records), 6U);  // An operation, a tag and an id, twice.
}

TEST(SlicerTest, KeepsInputOrderAndStoresBroadcastRecordsOnce) {
  Catalog catalog = make_catalog();
  catalog.topology.partitions.resize(100);
  const PropertyUpdate replicated{PropertyId(0), Scalar::make_float(1)};
  const PropertyUpdate local{PropertyId(1), Scalar::make_string("text")};
  const PartitionId partition(7);
  std::string sequence;
  std::vector<Record> expected_records;
  std::vector<Record> expected_replicated_records;
  for (std::int64_t id = 0; id < 30'000; ++id) {
    Record record{Operation::kUpsertNode, {LabelId(0), Scalar::make_int(id)}};
    if (id % 3 == 0) record.operation = Operation::kDeleteNode;
    if (id % 3 == 1) record.properties = {replicated, local};
    if (id % 3 == 2) record.properties = {local};
    append_record(record, sequence);
    const bool is_owned =
        catalog.get_owner(catalog.make_key(LabelId(0), record.node.id)) == partition;
    if (is_owned || id % 3 == 0) expected_records.push_back(record);
    if (id % 3 == 1) record.properties = {replicated};
    if (id % 3 != 2) expected_replicated_records.push_back(record);
  }
  const SlicedRecords sliced(std::array{std::string_view(sequence)}, catalog, SliceLayout::kShared);
  const std::string slice = sliced.copy_slice(partition);
  EXPECT_TRUE(decode_records(slice) == expected_records);
  const std::string replicated_slice = sliced.copy_slice(kReplicatedSliceId);
  EXPECT_TRUE(decode_records(replicated_slice) == expected_replicated_records);
  EXPECT_LT(sliced.get_memory_size(), 5 * sequence.size());
  EXPECT_EQ(sliced.copy_slice(PartitionId(100)), "");
}

TEST(SlicerTest, DeletesByKeyOnlyWhereEveryReplicaCanApplyThat) {
  Catalog catalog = make_catalog();
  Record record{.operation = Operation::kDeleteNode,
                .node = {LabelId(1), Scalar::make_string("b")}};
  std::string sequence;
  const auto make_slice = [&](SliceLayout layout) {
    sequence.clear();
    append_record(record, sequence);
    return SlicedRecords(std::array{std::string_view(sequence)}, catalog, layout)
        .copy_slice(PartitionId(3));
  };
  const std::string slice = make_slice(SliceLayout::kShared);
  const std::string_view bytes = ByteReader(slice).read_string();
  ASSERT_TRUE(is_keyed_delete(bytes));
  EXPECT_EQ(decode_keyed_delete(bytes), catalog.make_key(LabelId(1), record.node.id));
  EXPECT_EQ(decode_keyed_delete(bytes.substr(0, bytes.size() - 1)), std::nullopt);
  Record decoded;
  EXPECT_FALSE(decode_record(bytes, decoded));

  EXPECT_TRUE(decode_records(make_slice(SliceLayout::kSelfContained)) == std::vector{record});
  catalog.cluster_version = kThirdClusterVersion;
  EXPECT_TRUE(decode_records(make_slice(SliceLayout::kShared)) == std::vector{record});
  catalog.cluster_version = kFourthClusterVersion;
  record.properties = {{kSuppressionProperty, Scalar::make_int(1000)}};
  EXPECT_TRUE(decode_records(make_slice(SliceLayout::kShared)) == std::vector{record});
}
}  // namespace
}  // namespace epochgraph
