// ORDER BY, SKIP and LIMIT. With a limit, a heap per argument holds only the best rows. Draining
// sorts short runs and merges them, so that every step is short.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "query/execution/row_buffer.h"
#include "query/execution/sink.h"

namespace epochgraph {

class SortBuffer final : public Sink {
 public:
  explicit SortBuffer(ExecutionContext& context) : context_(context), rows_(context) {}

  // True if a storage server's buffer would discard rows, so that it is worth filling.
  static bool reduces_rows(const SortSink& sink) { return sink.limit != kNoSlot; }

  // Reads the values of SKIP and LIMIT from `frame`.
  void start(const SortSink& sink, Slot argument_index, const Frame& frame);
  void clear() override;

  void add_row(const Frame& frame) override;
  const Value* find_sort_bound(const Frame& frame) override;
  const Value* find_tie_bound(const Frame& frame) override {
    const Value* bound = find_sort_bound(frame);
    return bound != nullptr ? bound + 1 : nullptr;
  }
  bool has_excess_ties() const override;
  bool is_satisfied(const Frame& frame) override;
  std::size_t get_byte_count() const override { return rows_.get_byte_count(); }
  bool encode_partial(ByteWriter& writer) override;
  void merge_record(ByteReader& reader, Frame& frame) override;
  DrainState drain_row(Frame& frame) override;

 private:
  // The rows of one argument that are within the limit so far, as row indexes.
  struct BestRows {
    std::vector<std::uint32_t> heap;  // A max-heap.
    std::vector<std::uint32_t> ties;  // With SortSink::keeps_ties, the others that equal its top.
  };

  // Negative, zero or positive.
  template <typename GetValue>
  int compare_rows(GetValue get_left_value, std::uint32_t right) const;
  int compare_rows(std::uint32_t left, std::uint32_t right) const;
  bool is_before(std::uint32_t left, std::uint32_t right) const {
    return compare_rows(left, right) < 0;
  }
  auto get_comparator() const {
    return [this](std::uint32_t left, std::uint32_t right) { return is_before(left, right); };
  }

  auto get_head_comparator() const {
    return [this](std::uint32_t left, std::uint32_t right) {
      return is_before(order_.get_row(right)[0], order_.get_row(left)[0]);
    };
  }
  BestRows& find_or_add_best_rows(const Frame& frame);
  void keep_if_best(const Frame& frame);
  void replace_worst_row(const Frame& frame, std::vector<std::uint32_t>& heap);
  std::uint32_t store_row(const Frame& frame);
  // Invalidates all BestRows. Returns false if the budget is spent first.
  bool remove_evicted_rows();
  void sort_next_run();

  ExecutionContext& context_;
  absl::InlinedVector<Slot, 6> slots_;
  absl::InlinedVector<bool, 16> is_descending_;
  bool is_correlated_ = false;
  bool keeps_best_rows_ = false;
  bool keeps_ties_ = false;
  std::size_t compared_column_count_ = 0;
  std::uint64_t skip_count_ = 0;
  std::uint64_t end_count_ = 0;  // SKIP plus LIMIT.
  RowBuffer rows_;
  std::size_t encoded_count_ = 0;
  BestRows best_rows_;  // If `keeps_best_rows_`.
  // Those of a subplan with arguments; `added_counts_` has their positions plus one.
  SegmentedRows<BestRows> argument_best_rows_;
  std::vector<std::uint32_t> evicted_rows_;  // A max-heap of the row indexes to reuse.
  SegmentedRows<std::uint32_t> order_;       // Row indexes. Each segment is a sorted run.
  std::vector<std::uint32_t> run_heads_;     // A min-heap of positions in `order_`.
  ArgumentCounters added_counts_{context_};
  ArgumentCounters drained_counts_{context_};
};

}  // namespace epochgraph
