#include "graph/bulk/bulk_build.h"

#include <deque>

#include "base/parallel_for.h"
#include "graph/bulk/bucket_builder.h"
#include "graph/checkpoint/scratch_store.h"
#include "graph/partition_components.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

// Reads the buckets of one BuildInput, and joins their pieces with the headers of their runs.
class BucketSource {
 public:
  explicit BucketSource(const BuildInput& input)
      : input_(input), header_bucket_(get_or_throw(input.read_bucket(kHeaderBucket))) {
    std::uint64_t row_count = 0;
    std::uint64_t packed_bytes = 0;
    for (const RunPiece& piece : header_bucket_.pieces) packed_bytes += piece.bytes.size();
    // A column is packed into at least 2 bytes.
    const BuildMemory::Reservation reservation =
        input.memory.reserve_bytes(packed_bytes / 2 * sizeof(RunColumn));
    for (const RunPiece& piece : header_bucket_.pieces) {
      headers_.push_back(decode_run_header(piece.bytes, input.catalog->schema));
      row_count += headers_.back().row_count;
    }
    thread_count_ = std::max<std::size_t>(
        1, std::min<std::size_t>(input.thread_count, row_count / input.min_rows_per_thread));
  }

  std::size_t get_thread_count() const { return thread_count_; }

  // Calls `visitor(thread_index, segments)` for each bucket that has rows.
  template <typename Visitor>
  void visit_buckets(Visitor visitor) const {
    if (headers_.empty()) return;
    run_parallel_for(kRowBucketCount, thread_count_, [&](std::size_t thread, std::size_t index) {
      const LoadedBucket bucket = get_or_throw(input_.read_bucket(index));
      if (!bucket.pieces.empty()) visitor(thread, decode_segments(bucket));
    });
  }

 private:
  std::vector<BucketSegment> decode_segments(const LoadedBucket& bucket) const {
    std::vector<BucketSegment> segments;
    std::size_t index = 0;
    for (const RunPiece& piece : bucket.pieces) {
      while (index < headers_.size() && header_bucket_.pieces[index].run_number != piece.run_number)
        ++index;
      const Result<RunSegment> rows = decode_from_string<RunSegment>(piece.bytes);
      require_valid_run(rows && index < headers_.size(), "segment");
      segments.push_back({&headers_[index++], *rows});
    }
    return segments;
  }

  const BuildInput& input_;
  const LoadedBucket header_bucket_;
  std::vector<RunHeader> headers_;  // Indexed like the pieces of `header_bucket_`.
  std::size_t thread_count_;
};

void load_replicated_values(const BuildInput& input, ReplicatedStore& store) {
  std::mutex store_mutex;
  BucketSource(input).visit_buckets([&](std::size_t, std::span<const BucketSegment> segments) {
    SortedBucket bucket(*input.catalog, input.memory);
    RowCombiner combiner(input.catalog->schema, input.timestamp, bucket);
    std::unique_lock lock(store_mutex, std::defer_lock);
    // The reservation of a pass also covers the growth of the store, which is smaller.
    bucket.visit_groups(segments, [&](const RowGroup& group) {
      if (!lock) lock.lock();
      // load_value ignores a property that is not copied.
      for (const PropertyUpdate& stored : combiner.combine_node_rows(group.node.label, group.rows))
        store.load_value(group.node, stored);
    });
  });
}

void load_nodes(const BucketSource& source, const BuildInput& input, Store& store) {
  const CheckpointLoader::Options options{.may_extend_indexes = input.may_extend_indexes};
  std::mutex store_mutex;
  std::deque<BucketBuilder> builders;
  while (builders.size() < source.get_thread_count())
    builders.emplace_back(store, store_mutex, input.memory);
  source.visit_buckets([&](std::size_t thread_index, std::span<const BucketSegment> segments) {
    builders[thread_index].build_bucket(segments, options);
  });
  for (BucketBuilder& builder : builders) builder.merge_store();
}

}  // namespace

// Partition grants this class access to its store.
class BulkBuilder {
 public:
  static BuiltPartition build_partition(PartitionId id, const BuildInput& input,
                                        const std::shared_ptr<ReplicatedStore>& replicated) {
    auto partition = std::make_unique<Partition>(id, input.catalog);
    Store& store = partition->components_->store;
    store.epochs.back().epoch = input.epoch;
    store.epochs.back().timestamp = input.timestamp;
    store.replicated.reset_store(input.catalog, input.epoch);
    const auto pool = std::make_shared<ReplicatedStorePool>();
    pool->add_store(replicated);
    partition->join_pool(pool);
    GRAPH_CHECK(store.replicated.get_store() == replicated,
                "the replicated store does not retain epoch {}", input.epoch);
    const BucketSource source(input);
    load_nodes(source, input, store);
    finish_loaded_store(store, input.may_extend_indexes);
    const std::uint64_t state_hash =
        compute_graph_hash(partition->get_latest_snapshot(), source.get_thread_count());
    return {std::move(partition), state_hash};
  }
};

LoadedBucket collect_pieces(const std::vector<RunPart>& parts, std::size_t bucket) {
  LoadedBucket loaded;
  for (std::size_t number = 0; number < parts.size(); ++number) {
    const std::vector<std::string>& pieces = parts[number].buckets;
    if (!pieces.empty() && !pieces[bucket].empty())
      loaded.pieces.push_back({number, pieces[bucket]});
  }
  return loaded;
}

Result<std::shared_ptr<ReplicatedStore>> build_replicated_store(const BuildInput& input) {
  auto store = std::make_shared<ReplicatedStore>(input.catalog, input.epoch);
  RETURN_IF_ERROR(catch_error([&] { load_replicated_values(input, *store); }));
  return store;
}

Result<BuiltPartition> build_partition(PartitionId id, const BuildInput& input,
                                       const std::shared_ptr<ReplicatedStore>& replicated) {
  GRAPH_CHECK(input.catalog->split_nodes.empty(), "catalog of a bulk load has split nodes");
  return catch_error([&] { return BulkBuilder::build_partition(id, input, replicated); });
}

}  // namespace epochgraph
