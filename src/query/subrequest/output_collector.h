// Gathers the results of a subplan, over all its UNION branches and for all its arguments.
#pragma once

#include <vector>

#include "query/execution/group_table.h"
#include "query/execution/sink.h"

namespace epochgraph {

class OutputCollector final : public Sink {
 public:
  explicit OutputCollector(ExecutionContext& context);
  ~OutputCollector() override;

  // True if only the number of rows matters.
  static bool reduces_rows(const Subplan& subplan) {
    return subplan.result == SubplanResult::kExists || subplan.result == SubplanResult::kCount;
  }

  // `argument_count` is 0 if it is unknown. Reads Subplan::row_bound from `frame`.
  void start(const Subplan& subplan, std::size_t argument_count, const Frame& frame);
  void begin_branch(const OutputSink& sink);
  void clear() override;

  void add_row(const Frame& frame) override;
  void count_rows(const Frame& frame, std::uint64_t row_count) override {
    add_to_count(counts_.get_argument(frame), row_count);
  }
  bool is_satisfied(const Frame& frame) override {
    return counts_.get_counter(frame) >= sufficient_row_count_;
  }
  std::size_t get_byte_count() const override { return counts_.get_byte_count(); }
  bool encode_partial(ByteWriter& writer) override;
  void merge_record(ByteReader& reader, Frame& frame) override;

  // For SubplanResult::kRows.
  // See RowBuffer::move_values.
  bool move_rows(std::vector<Value>& values) { return rows_.get_rows().move_values(values); }
  // For a subquery: appends each argument's result to `results`, as far as the budget allows, and
  // returns true once all are there. `join_keys` are the arguments of a SubplanResult::kJoin.
  bool build_results(RowBuffer& results, std::span<const Value> join_keys = {});

 private:
  struct ListBuilder;

  void add_to_count(std::int64_t argument, std::uint64_t row_count);

  ExecutionContext& context_;
  const Subplan* subplan_ = nullptr;
  bool sorts_rows_ = false;
  std::size_t argument_count_ = 0;
  std::size_t satisfied_count_ = 0;  // Arguments that have `sufficient_row_count_` rows.
  std::uint64_t sufficient_row_count_ = 0;
  std::size_t result_count_ = 0;
  absl::InlinedVector<Slot, 6> slots_;  // The argument index, if there is one, then the columns.
  ArgumentCounters counts_{context_};
  KeyedRows rows_;
  std::unique_ptr<ListBuilder> list_builder_;
};

}  // namespace epochgraph
