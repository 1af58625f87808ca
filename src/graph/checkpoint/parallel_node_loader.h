// Divides the node items of a current checkpoint into runs of whole nodes, and loads them on
// several threads. Each builds its nodes in a scratch store, so they share only the insertion into
// the tables. The target store takes over their memory at the end. A single run starts no thread.
// Threads: one at a time calls it. That one must not use the target store's arena, log, tables,
// indexes or dictionaries until finish_loading returns.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "graph/checkpoint/checkpoint.h"
#include "graph/checkpoint/node_loader.h"

namespace epochgraph::graph_internal {

class ParallelNodeLoader {
 public:
  // It takes memory from `spare_regions`, which outlives it, as does `target`.
  ParallelNodeLoader(Store& target, const CheckpointLoader::Options& options,
                     std::vector<MemoryRegion>& spare_regions)
      : target_(target), options_(options), spare_regions_(spare_regions) {}
  ~ParallelNodeLoader() { join_threads(); }

  // Copies `items`. Blocks while all threads are busy. Throws the error of any earlier run.
  void add_items(std::string_view items);
  void finish_loading();
  void discard_indexes() {
    const std::scoped_lock lock(target_mutex_);
    target_.discard_indexes();
  }
  void stop_buffering() { options_.max_run_bytes = 0; }
  std::size_t get_thread_count() const { return threads_.size(); }

 private:
  struct Run {
    std::string items;
    std::vector<MemoryRegion> regions;
  };

  void submit_run();
  void start_thread();
  void load_runs(Store& scratch);
  void load_run(Run& run, Store& store);
  void begin_long_run();
  void extend_long_run(std::string_view items);
  void end_long_run();
  void insert_nodes(NodeLoader& loader);
  void join_threads();

  Store& target_;
  CheckpointLoader::Options options_;
  std::vector<MemoryRegion>& spare_regions_;
  Run open_run_;
  std::size_t run_count_ = 0;
  std::vector<std::shared_ptr<Store>> scratch_stores_;
  // The calling thread builds the runs above max_run_bytes with these.
  Store* long_run_store_ = nullptr;
  std::optional<NodeLoader> long_run_loader_;
  std::vector<std::thread> threads_;
  std::mutex target_mutex_;

  std::mutex queue_mutex_;  // Guards the following members.
  std::condition_variable run_submitted_;
  std::condition_variable run_taken_;
  Run submitted_run_;  // Runs are swapped, so that their buffers are reused.
  bool is_closed_ = false;
  Status status_;
};

}  // namespace epochgraph::graph_internal
