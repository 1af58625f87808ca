// Builds partitions from numbered runs of upserts. The result equals that of applying all runs to
// an empty graph in one epoch, in the order of their numbers. A run is split into a piece for each
// bucket of each partition, so a build has only a few buckets in memory at a time. The caller moves
// and stores the pieces. See journal/design/bulk-builder.md.
// Threads: any. The functions read no clock and do no I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "graph/bulk/build_memory.h"
#include "graph/partition.h"

namespace epochgraph {

inline constexpr std::size_t kLoadBucketCount = 128;

struct RunPart {
  std::vector<std::string> buckets;  // kLoadBucketCount pieces, or none if the part has no rows.
};

struct SplitRun {
  std::uint64_t row_count = 0;
  std::vector<RunPart> partitions;  // Indexed by PartitionId.
  RunPart replicated;               // The updates of copied properties.
  // IndexStatistics::value_bytes of the copied properties, if no value is replaced.
  std::vector<std::pair<ReplicatedProperty, std::uint64_t>> index_bytes;
};

// A backup may have what no new event may, such as an empty id.
enum class RunOrigin : std::uint8_t { kBackup, kNewEvents };

// Fails with kInvalidRequest unless the record sequence `records` has only valid upserts.
// So does the build, if runs that declare `unique_edge_types` have two different upserts of such an
// edge. The allocations are reserved in `memory`, whose error ends the split.
Result<SplitRun> split_run(std::string_view records, const Catalog& catalog,
                           RunOrigin origin = RunOrigin::kNewEvents,
                           std::span<const EdgeTypeId> unique_edge_types = {},
                           const BuildMemory& memory = {});

struct RunPiece {
  std::uint64_t run_number = 0;
  std::string_view bytes;
};

struct LoadedBucket {
  std::unique_ptr<std::string> buffer;  // Owns the bytes of `pieces`.
  std::vector<RunPiece> pieces;         // Not empty ones, by increasing run_number.
};

// For runs that are in memory. The result points into `parts`, which is indexed by run number.
LoadedBucket collect_pieces(const std::vector<RunPart>& parts, std::size_t bucket);

struct BuildInput {
  // Has the schema of split_run, at most its copied properties, and no split nodes.
  CatalogPtr catalog;
  Epoch epoch;
  TimestampMs timestamp = 0;
  std::size_t thread_count = 1;  // 1 starts no thread.
  // Called concurrently. Its error ends the build.
  std::function<Result<LoadedBucket>(std::size_t bucket)> read_bucket;
  // Each thread leaves a region and some slabs partly used, so a small partition gets few threads.
  std::uint64_t min_rows_per_thread = 1 << 20;
  // See CheckpointLoader::Options. Maintenance builds the indexes that this leaves out.
  std::function<bool(std::uint64_t)> may_extend_indexes;
  // For all allocations except those of `read_bucket`.
  BuildMemory memory;
};

struct BuiltPartition {
  std::unique_ptr<Partition> partition;  // Its horizon and applied epoch are BuildInput::epoch.
  std::uint64_t state_hash = 0;          // The result of a GraphHasher.
};

// These block, and fail with kDataLoss if a piece is malformed. The first reads the pieces of
// SplitRun::replicated; all partitions of a server may share its result.
Result<std::shared_ptr<graph_internal::ReplicatedStore>> build_replicated_store(
    const BuildInput& input);
Result<BuiltPartition> build_partition(
    PartitionId id, const BuildInput& input,
    const std::shared_ptr<graph_internal::ReplicatedStore>& replicated);

}  // namespace epochgraph
