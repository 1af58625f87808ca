// Rows of one width, counted toward the query's memory.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "query/execution/segment_list.h"

namespace epochgraph {

class RowBuffer {
 public:
  explicit RowBuffer(ExecutionContext& context) : memory_(context) {}

  void reset(std::size_t width = 0) {
    rows_.reset(memory_.get_context(), width);
    memory_.release_all();
    shared_counts_.reset();
  }

  std::size_t get_row_count() const { return rows_.get_row_count(); }
  std::size_t get_width() const { return rows_.get_width(); }
  // False after reset() without a width, until a row is added.
  bool is_used() const { return rows_.get_width() > 0 || get_row_count() > 0; }
  // A shared value (see choose_sharing) counts once, however many rows hold it.
  std::size_t get_byte_count() const { return memory_.get_byte_count(); }
  // With each shared value counted for every row.
  std::size_t get_unshared_byte_count() const {
    return get_byte_count() + (shared_counts_ ? shared_counts_->repeated_bytes : 0);
  }
  std::span<const Value> get_row(std::size_t index) const { return rows_.get_row(index); }

  void reserve_rows(std::size_t row_count) { rows_.reserve_rows(row_count); }
  // Appends the values of `slots`, followed by `extra_values`.
  template <typename... Values>
  [[gnu::flatten]] void append_row(const Frame& frame, std::span<const Slot> slots,
                                   Values... extra_values) {
    GRAPH_CHECK(slots.size() + sizeof...(Values) == get_width(),
                "a row of {} values does not fit a buffer of width {}",
                slots.size() + sizeof...(Values), get_width());
    std::vector<Value>& values = rows_.begin_row();
    std::size_t byte_count = 1;
    for (const Slot slot : slots) byte_count += count_added_bytes(values.emplace_back(frame[slot]));
    ((byte_count += count_added_bytes(values.emplace_back(std::move(extra_values)))), ...);
    memory_.add_bytes(byte_count);
  }
  void remove_last_row() {
    std::size_t byte_count = 1;
    for (const Value& value : get_row(get_row_count() - 1)) {
      byte_count += count_removed_bytes(value);
    }
    memory_.release_bytes(byte_count);
    rows_.remove_last_row();
  }
  // Moves the last row's first values into `slots`, removes the row, and returns its last value,
  // which follows them.
  [[gnu::flatten]] Value take_last_row(std::span<const Slot> slots, Frame& frame) {
    Value* value = rows_.get_row(get_row_count() - 1).data();
    std::size_t byte_count = 1 + count_removed_bytes(value[slots.size()]);
    for (const Slot slot : slots) {
      byte_count += count_removed_bytes(*value);
      frame[slot] = std::move(*value++);
    }
    Value last_value = std::move(*value);
    memory_.release_bytes(byte_count);
    rows_.remove_last_row();
    return last_value;
  }
  void replace_row(std::size_t index, const Frame& frame, std::span<const Slot> slots) {
    Value* value = rows_.get_row(index).data();
    std::size_t removed_bytes = 0;
    std::size_t added_bytes = 0;
    for (const Slot slot : slots) {
      removed_bytes += count_removed_bytes(*value);
      added_bytes += count_added_bytes(*value++ = frame[slot]);
    }
    added_bytes >= removed_bytes ? memory_.add_bytes(added_bytes - removed_bytes)
                                 : memory_.release_bytes(removed_bytes - added_bytes);
  }
  void swap_rows(std::size_t first, std::size_t second) {
    std::ranges::swap_ranges(rows_.get_row(first), rows_.get_row(second));
  }
  void replace_value(std::size_t index, std::size_t column, const Value& value) {
    Value& stored = rows_.get_row(index)[column];
    memory_.release_bytes(count_removed_bytes(stored));
    stored = value;
    memory_.add_bytes(count_added_bytes(stored));
  }
  // Copies the row's first values into `slots`.
  void load_row(std::size_t index, std::span<const Slot> slots, Frame& frame) const {
    const Value* value = get_row(index).data();
    for (const Slot slot : slots) frame[slot] = *value++;
  }
  // Moves the next segment's values to `values`, which has those of the earlier calls and no
  // others. Returns true, and leaves no rows, once it has all.
  bool move_values(std::vector<Value>& values) {
    const std::size_t value_count = get_row_count() * rows_.get_width();
    if (get_row_count() <= kSegmentEntryCount) {
      values.swap(rows_.get_segment(0));
    } else if (values.size() < value_count) {
      values.reserve(value_count);
      std::vector<Value>& segment = rows_.get_segment(values.size() / rows_.get_width());
      memory_.get_context().charge_work(std::ssize(segment));
      std::ranges::move(segment, std::back_inserter(values));
      std::vector<Value>().swap(segment);
    }
    if (values.size() < value_count) return false;
    reset(rows_.get_width());
    return true;
  }

 private:
  struct SharedCounts {
    absl::flat_hash_map<const void*, std::int64_t> reference_counts;  // By Value::get_address.
    std::size_t repeated_bytes = 0;
  };

  static constexpr std::size_t kMinCountedBytes = kMinSharedListLength * sizeof(Value);

  std::size_t count_added_bytes(const Value& value) {
    const std::size_t byte_size = value.get_byte_size();
    return byte_size < kMinCountedBytes ? byte_size : byte_size - count_references(value, 1);
  }
  std::size_t count_removed_bytes(const Value& value) {
    const std::size_t byte_size = value.get_byte_size();
    return shared_counts_ ? byte_size - count_references(value, -1) : byte_size;
  }
  // Adds `change` to the count of each shared value in `value`. Returns the bytes of those that the
  // buffer also holds elsewhere.
  std::size_t count_references(const Value& value, int change, int depth = 0);

  std::unique_ptr<SharedCounts> shared_counts_;
  MemoryAccount memory_;
  SegmentedRows<Value> rows_;
};

}  // namespace epochgraph
