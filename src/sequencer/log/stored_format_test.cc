// Golden bytes of log entries, catalogs and snapshots. If a test fails, stored data can no longer
// be read: add a format version (docs/formats.md) and leave these bytes as they are.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "sequencer/log/replicated_state.h"

namespace epochgraph {
namespace {

// Written by release 0.1.0.
constexpr std::array<std::string_view, 2> kVersion1Entries = {
    "07d00f00000107010203000000000000000000000000000201026e31010001016101680162017a0002000001"
    "010000000001010101010201010101014c040101660201010145010100010201620300017405000101d00f04"
    "5054315301030401050000000000000006000000070003040000",
    "09a01f07050002036b6579010576616c75650772656d6f76656400020173000205017802797a00017401ac02"
    "0000"};
constexpr std::string_view kVersion1Snapshot =
    "07010203000000000000000000000000000201026e31010001016101680162017a0002000001010000000001"
    "010101010201010101014c040101660201010145010100010201620300017405000101d00f04505431530103"
    "04010500000000000000060000000700030409de8cdeb299fec6ce6ea01f07050201730201919acb85080211"
    "cdb280a93195e50174ac02000001036b65790576616c756508";
constexpr std::string_view kVersion2Snapshot =
    "80000280000207010203000000000000000000000000000201026e31010001016101680162017a0002000001"
    "010000000001010101010201010101014c040101660201010145010100010201620300017405000101d00f04"
    "50543153010304010500000000000000060000000700030402000994e0df89a28a8de936a01f07050201738000"
    "020201919acb85080211cdb280a93195e5000174800002ac0200000001036b65790576616c756508";
constexpr std::string_view kVersion3Catalog =
    "80000307010203000000000000000000000000000201026e31010001016101680162017a0002000001010000"
    "000001010101010201010101014c040101660201010145010100010201620300017405000101d00f04505431"
    "5301030401050000000000000006000000070003040300";
constexpr std::string_view kVersion4Catalog =
    "80000407010203000000000000000000000000000201026e31010001016101680162017a0002000001010000"
    "000001010101010201010101014c040101660201020145010100010401620300017405000005000001000101"
    "d00f045054315300000000000103040105000000000000000600000007000304040001010173020103040506"
    "071009010a01016a010b0c01010172"
    "010105000000000000000600000007000000000000040102000000000000000001000000017008"
    "000101010001440900"
    "0214"
    "0177000001";

// Neighboring fields of one type have different values, so that swapping them changes the bytes.
Catalog make_catalog(ClusterVersion cluster_version) {
  Catalog catalog{
      .version = Epoch(7), .id_hash_key = {1, 2, 3}, .cluster_version = cluster_version};
  catalog.topology = {
      .servers = {{.id = ServerId(1),
                   .name = "n1",
                   .is_sequencer = true,
                   .is_storage = true,
                   .address = "a",
                   .http_address = "h",
                   .bolt_address = "b",
                   .failure_domain = "z"},
                  {.id = ServerId(2), .is_gateway = true, .is_storage = true, .is_draining = true}},
      .partitions = {{.replicas = {ServerId(1)},
                      .learners = {ServerId(2)},
                      .leaving_replica = ServerId(1)}},
      .is_rebalancing = true};
  catalog.schema.labels = {{"L", ScalarType::kString, {{"f", ScalarType::kFloat, true}}}};
  catalog.schema.edge_types = {
      {.name = "E",
       .id_type = ScalarType::kInt,
       .endpoints = {{.from = LabelId(0), .to = LabelId(1)}},
       .properties = {{"b", ScalarType::kBool}, {"t", ScalarType::kTimestamp}},
       .ttl = TtlDefinition{PropertyId(1), 1000, "PT1S"}}};
  catalog.replicated_properties = {{LabelId(3), PropertyId(4)}};
  catalog.split_nodes = {
      {.key = {5, 6, LabelId(7)}, .prepare_epoch = Epoch(3), .cutover_epoch = Epoch(4)}};
  return catalog;
}

std::vector<EpochEntry> make_entries(ClusterVersion cluster_version) {
  return {{.epoch = Epoch(7), .timestamp = 1000, .catalog = make_catalog(cluster_version)},
          {.epoch = Epoch(9),
           .timestamp = 2000,
           .closed_epoch = Epoch(7),
           .horizon = Epoch(5),
           .metadata = {{"key", "value"}, {"removed", std::nullopt}},
           .batches = {{.stream = "s", .last_position = 2, .records = "\x01x\x02yz"},
                       {.stream = "t", .kind = StreamKind::kOffset, .last_position = 300}}}};
}

std::string parse_hex(std::string_view hex) { return absl::HexStringToBytes(std::string(hex)); }

std::string encode_entry(const EpochEntry& entry, ClusterVersion cluster_version) {
  std::string bytes;
  ByteWriter writer(bytes);
  entry.encode(writer, cluster_version);
  return bytes;
}

TEST(StoredFormatTest, ClusterVersion1WritesTheEntriesOfTheFirstRelease) {
  const std::vector<EpochEntry> entries = make_entries(1);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    EXPECT_EQ(absl::BytesToHexString(encode_entry(entries[index], 1)), kVersion1Entries.at(index));
  }
}

TEST(StoredFormatTest, Version1LogReplaysToTheVersion1SnapshotWithItsChainHash) {
  ReplicatedState replayed;
  for (const std::string_view hex : kVersion1Entries) {
    const std::string payload = parse_hex(hex);
    replayed.apply_entry(*decode_from_string<EpochEntry>(payload), payload);
  }
  const auto loaded = decode_from_string<ReplicatedState>(parse_hex(kVersion1Snapshot));
  EXPECT_EQ(loaded->position, replayed.position);
  EXPECT_EQ(*loaded->catalog, make_catalog(1));
  EXPECT_EQ(loaded->get_stream("s").find_hash(1), compute_event_hash("x"));
  EXPECT_EQ(encode_to_string(*loaded), encode_to_string(replayed));
}

// The snapshot's chain hash covers the bytes of the entries.
TEST(StoredFormatTest, Version2BytesAreUnchanged) {
  ReplicatedState state;
  for (const EpochEntry& entry : make_entries(2)) state.apply_entry(entry, encode_entry(entry, 2));
  const std::string bytes = encode_to_string(state);
  EXPECT_EQ(absl::BytesToHexString(bytes), kVersion2Snapshot);
  EXPECT_EQ(encode_to_string(*decode_from_string<ReplicatedState>(bytes)), bytes);
}

TEST(StoredFormatTest, Version3CatalogIsUnchanged) {
  EXPECT_EQ(absl::BytesToHexString(encode_to_string(make_catalog(3))), kVersion3Catalog);
  EXPECT_EQ(get_or_throw(decode_from_string<Catalog>(parse_hex(kVersion3Catalog))),
            make_catalog(3));
}

TEST(StoredFormatTest, Version4CatalogIsUnchanged) {
  Catalog catalog = make_catalog(4);
  std::vector<PropertyDefinition>& properties = catalog.schema.edge_types[0].properties;
  add_latest_by_rule(properties, PropertyId(0), PropertyId(1));
  properties.push_back({.type = ScalarType::kInt, .is_dropped = true, .former_name = {"p", 8}});
  catalog.schema.edge_types[0].fixed_time_property = PropertyId(1);
  catalog.schema.edge_types.push_back({.is_dropped = true, .former_name = {"D", 9}});
  catalog.load = {.begin_epoch = Epoch(1),
                  .stream = "s",
                  .share_count = 2,
                  .finished_shares = {{3, {4, 5, 6}}},
                  .seal_epoch = Epoch(7),
                  .seal_timestamp_ms = 8,
                  .commit_epoch = Epoch(9),
                  .state_hashes = {10},
                  .replacement = {{"j", {{11, 12}}}},
                  .has_replaced_schema = true,
                  .record_streams = {"r"}};
  catalog.has_suppressions = true;
  catalog.pending_gap_ms = 1;
  catalog.confirmed_gap_ms = 10;
  catalog.topology.servers[0].site = "w";
  catalog.topology.servers[1].awaits_replicas = true;
  catalog.merging_node = catalog.split_nodes[0].key;
  EXPECT_EQ(absl::BytesToHexString(encode_to_string(catalog)), kVersion4Catalog);
  EXPECT_EQ(get_or_throw(decode_from_string<Catalog>(parse_hex(kVersion4Catalog))), catalog);
}

TEST(StoredFormatTest, Version5RequestIdsAreUnchanged) {
  std::vector<EpochEntry> entries = make_entries(5);
  entries[0].wall_time_requests.group = {60'001, {{{1, 2, 3}, 4, 5}}};
  entries[1].request_group = {6, {{{7, 8, 9}, 10, 11}}};
  entries[1].wall_time_requests = {{12, {{{13, 14, 15}, 16, 17}}}, 5};
  ReplicatedState state;
  for (const EpochEntry& entry : entries) {
    const std::string payload = encode_entry(entry, 5);
    state.apply_entry(get_or_throw(decode_from_string<EpochEntry>(payload)), payload);
  }
  EXPECT_THAT(absl::BytesToHexString(encode_entry(entries[1], 5)),
              testing::EndsWith("0c010708090a0b"
                                "18010d0e0f1011"
                                "05"));
  EXPECT_THAT(absl::BytesToHexString(encode_to_string(state)),
              testing::EndsWith("0102c2a907"
                                "000c010708090a0b"
                                "0118010d0e0f1011"));
}

template <typename T>
void expect_newer_format_error(const std::string& bytes) {
  const Result<T> decoded = decode_from_string<T>(bytes);
  ASSERT_FALSE(decoded);
  EXPECT_EQ(decoded.get_error().code, ErrorCode::kIoError);
  EXPECT_THAT(decoded.get_error().message, testing::HasSubstr("version 99, which is newer"));
}

TEST(StoredFormatTest, NewerVersionIsRefusedAndNotReportedAsCorrupt) {
  const std::string bytes = parse_hex("800063") + "unknown fields";
  expect_newer_format_error<EpochEntry>(bytes);
  expect_newer_format_error<ReplicatedState>(bytes);
  expect_newer_format_error<Catalog>(bytes);
  expect_newer_format_error<StreamState>(bytes);
  expect_newer_format_error<EpochEntry>(encode_entry(make_entries(99).front(), 2));
}

}  // namespace
}  // namespace epochgraph
