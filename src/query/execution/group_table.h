// Aggregation and DISTINCT. Groups drain in the order of their first rows.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "cypher/functions/aggregates.h"
#include "cypher/value/comparison.h"
#include "query/execution/hash_index.h"
#include "query/execution/row_buffer.h"
#include "query/execution/sink.h"

namespace epochgraph {

class ColumnView;

// A set of rows whose first values are the key.
class KeyedRows {
 public:
  explicit KeyedRows(ExecutionContext& context)
      : rows_(context), index_(context), memory_(context) {}

  void reset(std::size_t width = 0);
  void reserve_rows(std::size_t row_count) {
    rows_.reserve_rows(row_count);
    index_.reserve_entries(row_count);
  }
  // Returns the index of the row whose first `key_count` values are equivalent to those of `slots`,
  // adding it if there is none, and whether it is new.
  std::pair<std::uint32_t, bool> find_or_add(const Frame& frame, std::span<const Slot> slots,
                                             std::size_t key_count) {
    return find_or_add(frame, slots, key_count, hash_keys(frame, slots.first(key_count)));
  }
  // `hash` is the result of hash_keys, or of add_to_hash for each key, starting from 0.
  std::pair<std::uint32_t, bool> find_or_add(const Frame& frame, std::span<const Slot> slots,
                                             std::size_t key_count, std::uint64_t hash);
  static std::uint64_t add_to_hash(std::uint64_t hash, const Value& key) {
    return hash * kGoldenRatioBits + hash_value(key);
  }
  static std::uint64_t hash_keys(const Frame& frame, std::span<const Slot> key_slots) {
    std::uint64_t hash = 0;
    for (const Slot slot : key_slots) hash = add_to_hash(hash, frame[slot]);
    return hash;
  }
  const HashIndex& get_index() const { return index_; }
  RowBuffer& get_rows() { return rows_; }
  const RowBuffer& get_rows() const { return rows_; }

 private:
  // If the row `index` has equivalent keys, it keeps the representation that comes first.
  bool try_merge_keys(std::uint32_t index, const Frame& frame, std::span<const Slot> key_slots);

  RowBuffer rows_;
  HashIndex index_;
  MemoryAccount memory_;
};

class GroupTable final : public Sink {
 public:
  explicit GroupTable(ExecutionContext& context)
      : context_(context), groups_(context), memory_(context) {}

  // True if partial aggregates are smaller than the distinct rows.
  static bool reduces_rows(const GroupSink& sink);

  // Reads the values of SKIP and LIMIT from `frame`.
  void start(const GroupSink& sink, Slot argument_index, const Frame& frame);
  void clear() override;
  // Returns the index of the frame's group, which exists afterwards even if it gets no row.
  std::size_t find_or_add_group(const Frame& frame) {
    if (key_count_ == 0 && states_.get_row_count() > 0) return 0;
    return find_or_add_group(frame,
                             KeyedRows::hash_keys(frame, std::span(slots_).first(key_count_)));
  }

  std::size_t get_group_count() const { return states_.get_row_count(); }

  void reserve_rows(std::size_t row_count) override;
  void add_row(const Frame& frame) override;
  bool try_add_rows(const ColumnBatch& batch, Frame& frame) override;
  // The minimum or maximum so far, in a stage with a PushedSortKey.
  const Value* find_sort_bound(const Frame& /*frame*/) override {
    return get_group_count() > 0 ? &states_.get_row(0)[0].get_extreme() : nullptr;
  }
  bool is_satisfied(const Frame& frame) override;
  void count_rows(const Frame& frame, std::uint64_t row_count) override;
  void add_partials(const Frame& frame, std::uint64_t row_count,
                    std::span<const PartialAggregate> columns) override;
  std::size_t get_byte_count() const override {
    return groups_.get_rows().get_byte_count() + memory_.get_byte_count();
  }
  bool encode_partial(ByteWriter& writer) override;
  void merge_record(ByteReader& reader, Frame& frame) override;
  DrainState drain_row(Frame& frame) override;

 private:
  struct CountedValues {
    explicit CountedValues(ExecutionContext& context) : rows(context), index(context) {}

    RowBuffer rows;  // The number of the state, and the value.
    HashIndex index;
  };

  // On the coordinator, the values of all count(DISTINCT) states are in one table that grows in
  // short steps, and a state only counts them. A storage server must send each group's values.
  bool is_counted_here(const AggregateColumn& column) const {
    return column.is_distinct && column.function == AggregateFunction::kCount &&
           context_.partitions == nullptr;
  }
  std::size_t find_or_add_group(const Frame& frame, std::uint64_t hash);
  void count_toward_limit(const Frame& frame);
  CountedValues& ensure_counted_values();
  void count_distinct_value(std::size_t group, std::size_t column, const Value& value);
  template <typename Update>
  void update_state(AggregateState& state, Update update) {
    const std::size_t previous_size = state.get_byte_size();
    const std::size_t size = context_.charge_comparisons([&] {
      update();
      return state.get_byte_size();
    });
    if (size <= previous_size) return;
    memory_.add_bytes(size - previous_size);
    // The result of collect() or of a percentile is computed in one step.
    context_.functions.check_loop_time(size);
  }
  // `state` is that of the aggregate `index` in `group`, which has an argument.
  [[gnu::always_inline]] void add_argument(AggregateState& state, std::size_t group,
                                           std::size_t index, const Value& argument,
                                           const Value& percentile) {
    const AggregateColumn& column = sink_->aggregates[index];
    if (argument.is_null()) {
      // Every aggregate ignores null.
    } else if (column.function == AggregateFunction::kCount && !column.is_distinct) {
      state.add_rows(1);
    } else if (is_counted_here(column)) {
      count_distinct_value(group, index, argument);
    } else if (!state.try_add_integer(argument)) {
      add_value(state, argument, percentile);
    }
  }
  void add_value(AggregateState& state, const Value& argument, const Value& percentile);
  // These three are in group_table_batches.cc.
  void find_or_add_groups(const ColumnBatch& batch, Frame& frame, std::span<std::uint32_t> groups);
  void prefetch_groups(std::span<const std::uint64_t> hashes) const;
  // Returns false, and adds nothing, unless the `rows` of `arguments` are many values of one type.
  bool try_add_scalars(AggregateState& state, const AggregateColumn& column,
                       const ColumnView& arguments, const ColumnView& percentiles,
                       std::span<const std::uint16_t> rows);

  ExecutionContext& context_;
  const GroupSink* sink_ = nullptr;
  absl::InlinedVector<Slot, 6> slots_;  // The keys, the carried slots, and last the ordinal.
  std::size_t key_count_ = 0;
  KeyedRows groups_;
  SegmentedRows<AggregateState> states_;
  std::unique_ptr<CountedValues> counted_values_;
  MemoryAccount memory_;
  std::size_t drained_count_ = 0;
  // With GroupSink::limit:
  std::uint64_t end_count_ = 0;
  ArgumentCounters group_counts_{context_};
  std::vector<std::int64_t> least_ordinals_;  // A max-heap, from the first row of each group.
};

}  // namespace epochgraph
