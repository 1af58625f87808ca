// A checkpoint is the logical state of a partition at one epoch, as a sequence of chunks. It has
// the epoch's number, timestamp, catalog, digest and graph hash, but no earlier versions. The
// caller frames, checksums and stores the chunks. Threads: the partition's for a writer; any one
// thread for a loader.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "graph/partition.h"

namespace epochgraph {

// One of `count` disjoint ranges of nodes, which are the same on all replicas.
struct CheckpointSection {
  static constexpr std::uint32_t kMaxCount = 64;

  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

// Ownership: `partition` outlives the writer, and its horizon must not pass `epoch` meanwhile.
// Any retained epoch works; a recent one is the cheapest.
class CheckpointWriter {
 public:
  // Whatever the size of nodes and edges, a chunk exceeds this only by a few bytes of framing.
  static constexpr std::size_t kMaxChunkBytes = std::size_t{1} << 20;

  // The chunks of a `section` are for a CheckpointMerger.
  CheckpointWriter(const Partition& partition, Epoch epoch,
                   std::optional<CheckpointSection> section = std::nullopt);
  ~CheckpointWriter();

  bool is_done() const;
  // Returns the next chunk, which is never empty and has up to about 20 bytes per unit of `budget`.
  std::string write_chunk(WorkBudget budget);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

class CheckpointLoader {
 public:
  struct Options {
    // Above 1, the loader starts up to this many threads, as the checkpoint grows. They build and
    // hash the graph, and an error in a chunk may be reported for a later one.
    std::size_t thread_count = 1;
    std::size_t min_run_bytes = std::size_t{4} << 20;
    // Bounds the buffers of the threads. The calling thread builds a longer run chunk by chunk.
    std::size_t max_run_bytes = ~std::size_t{0};
    // Optional; any thread may call it with the size of the next index entries. If it returns
    // false, the loader discards the indexes, which the partition's maintenance builds once they
    // fit.
    std::function<bool(std::uint64_t)> may_extend_indexes;
  };

  CheckpointLoader();
  explicit CheckpointLoader(const Options& options);
  ~CheckpointLoader();

  // Takes the writer's chunks one by one, in order. Fails with kDataLoss if `chunk` is malformed,
  // and with kIoError if its format version is unknown,
  // after which the loader is unusable.
  Status load_chunk(std::string_view chunk);
  // Optional: memory that load_chunk uses before it creates any.
  void add_region(MemoryRegion resident_region) { regions_.push_back(std::move(resident_region)); }
  std::size_t get_spare_region_count() const { return regions_.size(); }
  // As if Options::may_extend_indexes had returned false.
  void discard_indexes();
  // As if Options::max_run_bytes were 0, from the next chunk on.
  void stop_buffering();
  // Returns a partition whose horizon and applied epoch are the checkpoint's epoch. Fails with
  // kDataLoss if the last chunk is missing, or if the graph's hash, which this computes in one
  // blocking pass, differs from that of the writer's partition.
  Result<std::unique_ptr<Partition>> finish_loading();

 private:
  class Implementation;
  std::vector<MemoryRegion> regions_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace epochgraph
