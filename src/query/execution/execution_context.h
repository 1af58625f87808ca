// What the operators of one query, or of one sub-request, share on one server.
#pragma once

#include <absl/functional/any_invocable.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/hash.h"
#include "base/query_isolation.h"
#include "base/work_budget.h"
#include "cypher/functions/functions.h"
#include "cypher/value/comparison.h"
#include "graph/scan.h"
#include "query/plan/plan.h"
#include "query/query_settings.h"
#include "query/subrequest/shared_values.h"

namespace epochgraph {

class LocalPartitions;

// The cost of passing one row through a few operators. Settings count work in these rows.
inline constexpr WorkBudget kRowCost = 5;
inline constexpr WorkBudget kCacheMissCost = 10;

// A pooled object keeps buffers up to this size between queries.
inline constexpr std::size_t kMaxRetainedBytes = 16 << 10;

// A query with a grant runs up to this size however little memory the process has left.
inline constexpr std::size_t kMemoryGrantBytes = 256 << 10;

struct ExecutionContext {
  explicit ExecutionContext(const QuerySettings& query_settings) : settings(query_settings) {}

  const QuerySettings& settings;
  const QueryPlan* plan = nullptr;
  FunctionContext functions;
  std::int64_t time_offset_ms = 0;        // Of QuerySnapshot. functions.epoch_time includes it.
  LocalPartitions* partitions = nullptr;  // Null on the coordinator.
  WorkBudget budget = 0;                  // Of the current slice.
  // The steps that expressions may still take in this slice, in which they cannot pause.
  WorkBudget step_allowance = std::numeric_limits<WorkBudget>::max();
  std::size_t used_bytes = 0;                       // The sum of all MemoryAccounts.
  std::size_t granted_bytes = kMemoryGrantBytes;    // What require_spare_memory has accepted.
  std::size_t value_bytes = 0;                      // The sum of all calls of require_value_memory.
  const std::atomic<bool>* is_cancelled = nullptr;  // Set on a worker thread.
  std::uint64_t edge_count = 0;
  std::uint64_t node_count = 0;
  // The first list that was read since a scan visited a node, also by a subquery.
  std::optional<AdjacencyKey> expanded_list;
  // The edges for which a row of an expansion with counts_edges stands, and the slot of each
  // column.
  EdgeBatch edge_batch;
  std::vector<Slot> edge_batch_slots;
  // The segments of large containers. Each call frees one, and returns true if none is left.
  std::vector<absl::AnyInvocable<bool()>> garbage;
  bool has_large_containers = false;  // Makes a sub-request use `garbage`, as the coordinator does.

  SharedValueTable shared_values{settings};

  // Returns true if the slice has budget left.
  bool charge_work(WorkBudget cost) {
    epochgraph::charge_work(budget, cost);
    return budget > 0;
  }
  void charge_bytes(std::size_t byte_count) { charge_work(compute_byte_cost(byte_count)); }
  // For work that cannot pause, and that does not count toward max_expression_steps. Throws
  // LongEvaluation where that applies, and kCancelled on the worker of a cancelled query.
  void charge_indivisible_work(WorkBudget cost) {
    if (functions.can_move_to_worker) {
      if (cost > step_allowance) throw LongEvaluation();
      step_allowance -= cost;
    } else if (is_cancelled != nullptr && is_cancelled->load(std::memory_order_relaxed)) {
      throw_error(ErrorCode::kCancelled, "the query was cancelled");
    }
    charge_work(cost);
  }
  // Returns the result of `compare`, and charges the list elements and bytes that it compared.
  template <typename Function>
  auto charge_comparisons(Function compare) {
    const WorkBudget initial_work = thread_comparison_work;
    auto result = compare();
    if (thread_comparison_work != initial_work) {
      charge_indivisible_work(thread_comparison_work - initial_work);
    }
    return result;
  }
  // For work that is already part of `thread_charged_work`.
  void deduct_recorded_work(WorkBudget cost) { budget -= cost; }

  // Empties `segments`. Most containers of a sub-request are bounded by its page, so it frees them
  // here.
  template <typename Segment>
  void discard_segments(std::vector<Segment>& segments) {
    if (!segments.empty()) [[unlikely]]
      add_garbage(segments);
  }
  template <typename Segment>
  [[gnu::noinline]] void add_garbage(std::vector<Segment>& segments) {
    std::vector<Segment> discarded = std::exchange(segments, {});
    if (partitions != nullptr && !has_large_containers) return;
    garbage.emplace_back([discarded = std::move(discarded)]() mutable {
      discarded.pop_back();
      return discarded.empty();
    });
  }
  // Spends the budget on `garbage`. Returns true if none is left.
  bool free_garbage() {
    constexpr WorkBudget kSegmentCost = 2000;
    for (; !garbage.empty() && budget > 0; charge_work(kSegmentCost)) {
      if (garbage.back()()) garbage.pop_back();
    }
    return garbage.empty();
  }

  // A seed for a random sequence that is independent of the current one, which it advances.
  std::uint64_t generate_seed() { return mix_bits(~(functions.random_state += kGoldenRatioBits)); }

  const Schema& get_schema() const { return *functions.schema; }
  // Call once all containers are cleared, so that nothing passes to the next query.
  void end_execution() {
    GRAPH_CHECK(used_bytes == 0, "{} bytes are accounted after all rows were released", used_bytes);
    shared_values.clear();
    granted_bytes = kMemoryGrantBytes;
    value_bytes = 0;
  }

  // For a value, or an index of one, that no MemoryAccount has. Each execution has its own copy of
  // a parameter. Throws kThrottled unless their sum is within the grant, or this one is spare.
  void require_value_memory(std::size_t byte_count) {
    value_bytes += byte_count;
    if (value_bytes > kMemoryGrantBytes) [[unlikely]]
      require_spare_memory(byte_count);
  }

  void begin_slice(WorkBudget slice_budget) {
    budget = slice_budget;
    step_allowance = budget + (functions.can_move_to_worker ? settings.max_event_loop_steps
                                                            : get_max_row_steps());
  }
  // Of all expressions that one row, or a statement's constants, evaluate without a pause.
  WorkBudget get_max_row_steps() const {
    return 2 * std::min(settings.max_expression_steps, std::int64_t{1} << 60);
  }
  // Throws kLimitExceeded if `extra_bytes` do not fit in settings.max_memory_bytes, and kThrottled
  // if they do not fit in the process's memory.
  void check_memory(std::size_t extra_bytes = 0) {
    if (used_bytes + extra_bytes > static_cast<std::size_t>(settings.max_memory_bytes))
        [[unlikely]] {
      throw_error(ErrorCode::kLimitExceeded,
                  "the query needs more than max_memory_bytes ({}) of memory",
                  settings.max_memory_bytes);
    }
    if (used_bytes + extra_bytes > granted_bytes) [[unlikely]] {
      const std::size_t needed_bytes = used_bytes + extra_bytes;
      const std::size_t byte_count = needed_bytes + std::min(needed_bytes, kMemoryGrantBytes);
      // A hash table or the result may be reallocated in one step.
      require_spare_memory(byte_count - granted_bytes, byte_count / 2);
      granted_bytes = byte_count;
    }
  }
};

// The share of one container in its context's memory.
class MemoryAccount {
 public:
  explicit MemoryAccount(ExecutionContext& context) : context_(&context) {}

  void add_bytes(std::size_t byte_count) {
    byte_count_ += byte_count;
    context_->used_bytes += byte_count;
    context_->check_memory();
  }
  void release_bytes(std::size_t byte_count) {
    GRAPH_CHECK(byte_count <= byte_count_, "released {} bytes of an account of {}", byte_count,
                byte_count_);
    byte_count_ -= byte_count;
    context_->used_bytes -= byte_count;
  }
  void release_all() { release_bytes(byte_count_); }
  std::size_t get_byte_count() const { return byte_count_; }
  ExecutionContext& get_context() const { return *context_; }

 private:
  ExecutionContext* context_;
  std::size_t byte_count_ = 0;
};

// A query's state leaves the CPU cache while it waits for a round. This overlaps the misses.
template <typename Object>
void prefetch_object(const Object& object) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < sizeof(object); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

// Empties a vector or a string, and frees its storage if that is large.
template <typename Container>
void reset_buffer(Container& buffer) {
  if (buffer.capacity() * sizeof(buffer[0]) > kMaxRetainedBytes) [[unlikely]] {
    Container().swap(buffer);
  } else {
    buffer.clear();
  }
}

}  // namespace epochgraph
