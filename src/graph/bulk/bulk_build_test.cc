#include "graph/bulk/bulk_build.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "graph/adjacency/index_passes.h"
#include "graph/test_workload.h"
#include "model/record_validation.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

constexpr Epoch kLoadEpoch(5);
constexpr PartitionId kPartition(0);

constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int"}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "int",
                  "props": {"at": "timestamp", "note": "string"}}}})";

std::uint64_t hash_graph(const Partition& partition, Epoch epoch) {
  return finish_hash(GraphHasher(*partition.get_snapshot(epoch)));
}

std::string make_slice(std::string_view records, const Catalog& catalog) {
  return slice_records({&records, 1}, catalog)[kPartition.value];
}

// Edges from `first_index` on, all of which start at node 0.
std::string make_hub_records(std::int64_t first_index, std::int64_t count, bool has_wide_ids,
                             std::int64_t note_count) {
  std::string records;
  for (std::int64_t index = first_index; index < first_index + count; ++index) {
    const std::string note = fmt::format("note {}", index % note_count);
    append_record(
        {Operation::kUpsertEdge,
         {LabelId(), Scalar::make_int(0)},
         {LabelId(), Scalar::make_int(index % 1000)},
         EdgeTypeId(),
         Scalar::make_int(has_wide_ids ? std::bit_cast<std::int64_t>(mix_bits(index)) : index),
         {{PropertyId(0), Scalar::make_timestamp(1'800'000'000'000 + index % 5000)},
          {PropertyId(1), Scalar::make_string(note)}}},
        records);
  }
  return records;
}

BuildInput make_input(const CatalogPtr& catalog, TimestampMs timestamp, std::size_t thread_count,
                      const std::vector<RunPart>& parts) {
  const auto read_bucket = [&parts](std::size_t index) { return collect_pieces(parts, index); };
  return {catalog, kLoadEpoch, timestamp, thread_count, read_bucket, 1};
}

// One partition that is built and one that applies the same records.
struct PartitionPair {
  PartitionPair(const Catalog& initial_catalog, const std::vector<std::string>& runs,
                TimestampMs timestamp, std::size_t thread_count)
      : catalog(std::make_shared<const Catalog>(initial_catalog)), expected(kPartition, catalog) {
    std::string slice;
    std::vector<RunPart> replicated_parts;
    for (const std::string& records : runs) {
      slice += make_slice(records, *catalog);
      const SplitRun run = *split_run(records, *catalog, RunOrigin::kBackup);
      parts.push_back(run.partitions[kPartition.value]);
      replicated_parts.push_back(run.replicated);
    }
    expected.apply_epoch(kLoadEpoch, timestamp, nullptr, slice);
    replicated =
        *build_replicated_store(make_input(catalog, timestamp, thread_count, replicated_parts));
    built = *build_partition(kPartition, make_input(catalog, timestamp, thread_count, parts),
                             replicated);
    EXPECT_EQ(built.state_hash, hash_graph(expected, kLoadEpoch));
  }

  void apply_epoch(TimestampMs timestamp, std::string_view records) {
    const Epoch epoch = expected.get_applied_epoch() + 1;
    for (Partition* partition : {&expected, built.partition.get()}) {
      partition->apply_epoch(epoch, timestamp, nullptr, make_slice(records, *catalog));
      partition->advance_horizon(epoch - 1);
      finish_maintenance(*partition);
    }
    for (const Epoch read_epoch : {epoch - 1, epoch})
      EXPECT_EQ(hash_graph(*built.partition, read_epoch), hash_graph(expected, read_epoch));
  }

  CatalogPtr catalog;
  Partition expected;
  std::vector<RunPart> parts;
  std::shared_ptr<graph_internal::ReplicatedStore> replicated;
  BuiltPartition built;
};

std::string make_random_records(RandomWorkload& workload, bool has_deletes) {
  std::string records;
  for (std::size_t count = workload.choose_index(400); count > 0; --count) {
    const Record record = workload.make_record();
    if (has_deletes || is_valid_upsert(record, workload.get_catalog().schema))
      append_record(record, records);
  }
  return records;
}

TEST(BulkBuildTest, EqualsAppliedRandomUpsertsAndAcceptsLaterEpochs) {
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    SCOPED_TRACE(seed);
    RandomWorkload workload(seed, 1 + seed % 3);
    if (seed >= 16) workload.enable_schema_changes();
    for (Epoch epoch(1); epoch.value < 4 * seed; ++epoch) workload.begin_epoch(epoch);
    Catalog catalog = workload.get_catalog();
    catalog.split_nodes = {};
    std::vector<std::string> runs(8);
    for (std::string& records : runs) records = make_random_records(workload, false);
    PartitionPair pair(catalog, runs, workload.get_timestamp(), seed % 4 < 2 ? 1 : 3);
    EXPECT_TRUE(load_checkpoint(write_checkpoint(*pair.built.partition, kLoadEpoch)));
    for (TimestampMs delay_ms = 10; delay_ms <= 30; delay_ms += 10) {
      pair.apply_epoch(workload.get_timestamp() + delay_ms, make_random_records(workload, true));
    }
  }
}

TEST(BulkBuildTest, BuildsHubsWithMoreStringsThanDictionaryCodes) {
  for (const bool has_wide_ids : {false, true}) {
    PartitionPair pair(make_catalog(kSchema, 1),
                       {make_hub_records(7000, 10'000, has_wide_ids, 5000),
                        make_hub_records(0, 8000, has_wide_ids, 4999)},
                       1, 3);
    EXPECT_LE(pair.built.partition->get_statistics().graph_used_bytes,
              pair.expected.get_statistics().graph_used_bytes * 11 / 10);
    pair.apply_epoch(2, make_hub_records(16'000, 2000, has_wide_ids, 7));
    EXPECT_EQ(pair.built.partition->get_statistics().half_edge_count, 2 * 18'000);
  }
}

// Records the largest reservation, and refuses those above `max_bytes`.
BuildMemory make_limited_memory(std::uint64_t max_bytes, std::uint64_t& largest_bytes) {
  return {[&largest_bytes, max_bytes](std::uint64_t bytes) -> Result<BuildMemory::Reservation> {
            largest_bytes = std::max(largest_bytes, bytes);
            if (bytes > max_bytes) return make_error(ErrorCode::kLimitExceeded, "{} bytes", bytes);
            return BuildMemory::Reservation();
          },
          [max_bytes] { return max_bytes / 4; }};
}

TEST(BulkBuildTest, BuildsAHubInPassesThatFitTheMemory) {
  constexpr std::uint64_t kMaxBytes = 4 << 20;
  for (const bool has_wide_ids : {false, true}) {
    PartitionPair pair(make_catalog(kSchema, 1),
                       {make_hub_records(20'000, 40'000, has_wide_ids, 5000),
                        make_hub_records(0, 30'000, has_wide_ids, 4999)},
                       1, 1);
    const std::uint64_t used_bytes = pair.built.partition->get_statistics().graph_used_bytes;
    BuildInput input = make_input(pair.catalog, 1, 1, pair.parts);
    std::uint64_t largest_bytes = 0;
    input.memory = make_limited_memory(1 << 30, largest_bytes);
    ASSERT_TRUE(build_partition(kPartition, input, pair.replicated));
    EXPECT_GT(largest_bytes, 2 * kMaxBytes);

    input.memory = make_limited_memory(kMaxBytes / 10, largest_bytes);
    EXPECT_EQ(build_partition(kPartition, input, pair.replicated).get_error().code,
              ErrorCode::kLimitExceeded);

    input.memory = make_limited_memory(kMaxBytes, largest_bytes);
    pair.built = get_or_throw(build_partition(kPartition, input, pair.replicated));
    EXPECT_EQ(pair.built.state_hash, hash_graph(pair.expected, kLoadEpoch));
    EXPECT_LE(pair.built.partition->get_statistics().graph_used_bytes, used_bytes * 11 / 10);
    pair.apply_epoch(2, make_hub_records(59'000, 2000, has_wide_ids, 7));
  }
}

TEST(BulkBuildTest, IndexesOfSeveralPassesAreComplete) {
  constexpr std::int64_t kEdgeCount = 530'000;
  ASSERT_EQ(graph_internal::count_index_passes(kEdgeCount), 2U);
  const auto catalog = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  const std::vector<RunPart> no_parts;
  const auto replicated = *build_replicated_store(make_input(catalog, 1, 1, no_parts));
  // Wide ids give indexes of ids and neighbors, and the others an index of times.
  for (const bool has_wide_ids : {false, true}) {
    const std::vector<RunPart> parts =
        split_run(make_hub_records(0, kEdgeCount, has_wide_ids, 1), *catalog)->partitions;
    const BuiltPartition built =
        *build_partition(kPartition, make_input(catalog, 1, 1, parts), replicated);
    const Partition& graph = *built.partition;
    EXPECT_GT(graph.get_graph_used_bytes() - graph.estimate_checkpoint_bytes(), kEdgeCount);
    EXPECT_TRUE(get_or_throw(built.partition->verify_indexes(kUnlimitedWork)).is_pass_complete);
  }
}

TEST(BulkBuildTest, IndexesWithAFrequentNeighborIdOrTimeAreComplete) {
  // The last chunk of the frequent code has 3 entries.
  constexpr std::int64_t kFrequentCount = 30 * graph_internal::IndexPasses::kChunkEntryCount + 3;
  constexpr std::int64_t kEdgeCount = 530'000;
  const auto catalog = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  const std::vector<RunPart> no_parts;
  const auto replicated = *build_replicated_store(make_input(catalog, 1, 1, no_parts));
  for (const std::string_view frequent_field : {"neighbor", "id", "time"}) {
    SCOPED_TRACE(frequent_field);
    std::string records;
    for (std::int64_t index = 0; index < kEdgeCount; ++index) {
      const auto get_value = [&](std::string_view field) {
        return field == frequent_field && index < kFrequentCount ? 7 : index + 8;
      };
      const std::int64_t id =
          frequent_field == "time" ? index : std::bit_cast<std::int64_t>(mix_bits(get_value("id")));
      append_record(
          {Operation::kUpsertEdge,
           {LabelId(), Scalar::make_int(0)},
           {LabelId(), Scalar::make_int(get_value("neighbor"))},
           EdgeTypeId(),
           Scalar::make_int(id),
           {{PropertyId(0), Scalar::make_timestamp(1'800'000'000'000 + get_value("time") % 5000)}}},
          records);
    }
    const std::vector<RunPart> parts = split_run(records, *catalog)->partitions;
    const BuiltPartition built =
        *build_partition(kPartition, make_input(catalog, 1, 1, parts), replicated);
    EXPECT_TRUE(get_or_throw(built.partition->verify_indexes(kUnlimitedWork)).is_pass_complete);
  }
}

// With merge rules, string ids, expiry and replicated indexes.
TEST(BulkBuildTest, PassesGiveTheSameGraphForRandomUpserts) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    RandomWorkload workload(seed, 1);
    workload.enable_schema_changes();
    for (Epoch epoch(1); epoch.value < 40 * seed; ++epoch) workload.begin_epoch(epoch);
    Catalog catalog = workload.get_catalog();
    catalog.split_nodes = {};
    std::vector<std::string> runs(400);
    for (std::string& records : runs) records = make_random_records(workload, false);
    const PartitionPair pair(catalog, runs, workload.get_timestamp(), 1);
    BuildInput input = make_input(pair.catalog, workload.get_timestamp(), 2, pair.parts);
    input.memory.get_max_pass_bytes = [] { return 0; };
    EXPECT_EQ(get_or_throw(build_partition(kPartition, input, pair.replicated)).state_hash,
              pair.built.state_hash);
  }
}

TEST(BulkBuildTest, LeavesIndexesToMaintenanceWhenMemoryIsShort) {
  std::string records;
  for (std::int64_t id = 0; id < 5000; ++id) {
    append_record({.operation = Operation::kUpsertNode,
                   .node = {LabelId(), Scalar::make_int(id)},
                   .properties = {{PropertyId(), Scalar::make_int(id)}}},
                  records);
  }
  const PartitionPair pair(
      make_catalog(R"({"nodes": {"N": {"id": "int", "props": {"p": "int"}, "index": ["p"]}}})", 1),
      {records}, 1, 3);
  BuildInput input = make_input(pair.catalog, 1, 3, pair.parts);
  int call_count = 0;
  input.may_extend_indexes = [&](std::uint64_t) { return ++call_count < 10; };
  const BuiltPartition built = *build_partition(kPartition, input, pair.replicated);
  EXPECT_EQ(built.state_hash, pair.built.state_hash);
  const std::uint64_t index_bytes = built.partition->get_statistics().index_bytes;
  EXPECT_LT(index_bytes, pair.built.partition->get_statistics().index_bytes);
  finish_maintenance(*built.partition);
  EXPECT_GT(built.partition->get_statistics().index_bytes, index_bytes);
}

TEST(BulkBuildTest, PacksRegularRowsIntoFewBytes) {
  constexpr std::int64_t kEdgeCount = 4000;
  const std::string records = make_hub_records(1 << 30, kEdgeCount, false, 16);
  const SplitRun run = *split_run(records, make_catalog(kSchema, 1));
  EXPECT_EQ(run.row_count, kEdgeCount);
  std::size_t byte_count = 0;
  for (const std::string& piece : run.partitions[0].buckets) byte_count += piece.size();
  // A half-edge has 1 bit of shape, 10 of node, 12 of id, 13 of time and 5 of note.
  EXPECT_LT(byte_count, 2 * kEdgeCount * 6);
}

TEST(BulkBuildTest, PiecesOfClusterVersion4AreUnchanged) {
  const SplitRun run = *split_run(make_hub_records(1, 2, false, 2), make_catalog(kSchema, 1));
  std::string text;
  for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket) {
    const std::string& piece = run.partitions[0].buckets[bucket];
    if (!piece.empty()) text += fmt::format("{}:{} ", bucket, absl::BytesToHexString(piece));
  }
  EXPECT_EQ(
      text,
      "34:0201e00c6e6f746520316e6f74652030 63:01011f00 84:01010100 "
      "127:"
      "040200010000000100010001000d1900010000020100000201000000000000000082c0e285e3680104000c000100"
      "0201000000000201000000000000000082c0e285e3680104000301010002066e6f74652030066e6f74652031 ");
}

TEST(BulkBuildTest, RejectsRecordsThatAreNotValidUpserts) {
  const Catalog catalog = make_catalog(kSchema, 1);
  std::vector<std::string> inputs{make_hub_records(0, 1, false, 1).substr(0, 9)};
  append_record({Operation::kDeleteNode, {LabelId(), Scalar::make_int(1)}}, inputs.emplace_back());
  append_record({Operation::kUpsertNode, {LabelId(1), Scalar::make_int(1)}}, inputs.emplace_back());
  append_suppression({}, catalog.schema, inputs.emplace_back());
  for (const std::string& records : inputs) {
    EXPECT_EQ(split_run(make_hub_records(0, 2, false, 1) + records, catalog).get_error().message,
              "row 2 of the run is not a valid upsert");
  }
}

TEST(BulkBuildTest, RejectsValuesThatNoEventCanCarry) {
  const Catalog catalog = make_catalog(
      R"({"nodes": {"A": {"id": "string", "props": {"a": "bool", "b": "float", "c": "string"}}}})",
      1);
  const std::string long_text((8 << 20) + 1, 'x');
  const auto make_records = [](std::string_view id, std::uint16_t property, const Scalar& value) {
    Record record{Operation::kUpsertNode, {LabelId(), Scalar::make_string(id)}};
    record.properties.push_back({PropertyId(property), value});
    std::string records;
    append_record(record, records);
    return records;
  };
  const std::string_view max_text = std::string_view(long_text).substr(1);
  EXPECT_TRUE(split_run(make_records("caf\xc3\xa9", 2, Scalar::make_string(max_text)), catalog));
  for (const std::string& records :
       {make_records("a", 0, {ScalarType::kBool, 2}),
        make_records("a", 1, Scalar::make_float(std::numeric_limits<double>::quiet_NaN())),
        make_records("a", 2, Scalar::make_string("caf\xe9")),
        make_records("a", 2, Scalar::make_string(long_text)), make_records("caf\xe9", 0, {}),
        make_records(max_text.substr(0, (1 << 20) + 1), 0, {})}) {
    const Result<SplitRun> run = split_run(records, catalog);
    ASSERT_FALSE(run);
    EXPECT_EQ(run.get_error().code, ErrorCode::kInvalidEvent);
    // An earlier release may have stored the value.
    EXPECT_TRUE(split_run(records, catalog, RunOrigin::kBackup));
  }
}

TEST(BulkBuildTest, SplitEndsWithARefusedReservation) {
  const Catalog catalog = make_catalog(kSchema, 1);
  const std::string records = make_hub_records(0, 100'000, false, 16);
  std::uint64_t largest_bytes = 0;
  const auto split_with_limit = [&](std::uint64_t max_bytes) {
    return split_run(records, catalog, RunOrigin::kNewEvents, {},
                     make_limited_memory(max_bytes, largest_bytes));
  };
  EXPECT_TRUE(split_with_limit(16 * records.size()));
  EXPECT_EQ(split_with_limit(records.size()).get_error().code, ErrorCode::kLimitExceeded);
}

TEST(BulkBuildTest, ReportsTruncatedPieceAndReadError) {
  PartitionPair pair(make_catalog(kSchema, 1), {make_hub_records(0, 1000, false, 3)}, 1, 1);
  BuildInput input = make_input(pair.catalog, 1, 3, pair.parts);
  const auto get_error_code = [&] {
    return build_partition(kPartition, input, pair.replicated).get_error().code;
  };
  const auto read_bucket = input.read_bucket;
  input.read_bucket = [&](std::size_t index) {
    return index == 60 ? Error{ErrorCode::kCancelled} : read_bucket(index);
  };
  EXPECT_EQ(get_error_code(), ErrorCode::kCancelled);
  input.read_bucket = read_bucket;
  pair.parts[0].buckets[60].pop_back();
  EXPECT_EQ(get_error_code(), ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace epochgraph::graph_test
