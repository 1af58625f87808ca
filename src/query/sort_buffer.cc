#include "query/sort_buffer.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "cypher/comparison.h"
#include "query/wire_format.h"

namespace epochgraph {

void SortBuffer::start(const SortSink& sink, Slot argument_index, const Frame& frame) {
  clear();
  const auto add_column = [&](Slot slot, bool is_descending) {
    if (slot == kNoSlot) return;
    slots_.push_back(slot);
    is_descending_.push_back(is_descending);
  };
  add_column(argument_index, false);
  for (const SortColumn& key : sink.keys) add_column(key.slot, key.is_descending);
  add_column(sink.ordinal, false);
  for (const Slot slot : sink.carried) add_column(slot, false);
  rows_.reset(slots_.size());

  is_correlated_ = argument_index != kNoSlot;
  skip_count_ = sink.skip == kNoSlot ? 0 : convert_to_row_count(frame[sink.skip], "SKIP");
  end_count_ = sink.limit == kNoSlot
                   ? std::numeric_limits<std::uint64_t>::max()
                   : skip_count_ + convert_to_row_count(frame[sink.limit], "LIMIT");
  keeps_best_rows_ = sink.limit != kNoSlot && !sink.keeps_first_rows;
  can_stop_early_ = sink.keeps_first_rows;
  is_complete_ = end_count_ == skip_count_;
  added_counts_.reset(argument_index);
  drained_counts_.reset(argument_index);
}

void SortBuffer::clear() {
  slots_.clear();
  is_descending_.clear();
  rows_.reset();
  encoded_count_ = 0;
  reset_buffer(best_rows_);
  argument_heaps_.reset(context_, 1);
  order_.reset(context_, 1);
  reset_buffer(run_heads_);
  added_counts_.reset(kNoSlot);
  drained_counts_.reset(kNoSlot);
}

template <typename GetValue>
bool SortBuffer::is_before(GetValue get_left_value, std::uint32_t right) const {
  const Value* right_row = rows_.get_row(right).data();
  for (std::size_t column = 0; column < slots_.size(); ++column) {
    const Value& left_value = get_left_value(column);
    const Value& right_value = right_row[column];
    const int order = left_value.is_int() && right_value.is_int()
                          ? (left_value.get_int() > right_value.get_int()) -
                                (left_value.get_int() < right_value.get_int())
                          : compare_for_ordering(left_value, right_value);
    if (order != 0) return (order < 0) != is_descending_[column];
  }
  return false;
}

bool SortBuffer::is_before(std::uint32_t left, std::uint32_t right) const {
  const Value* left_row = rows_.get_row(left).data();
  return is_before([&](std::size_t column) -> const Value& { return left_row[column]; }, right);
}

bool SortBuffer::is_satisfied(const Frame& frame) {
  return added_counts_.get_counter(frame) >= end_count_;
}

std::vector<std::uint32_t>& SortBuffer::find_or_add_heap(const Frame& frame) {
  std::uint64_t& position = added_counts_.get_counter(frame);
  if (position == 0) {
    argument_heaps_.begin_row().emplace_back();
    position = argument_heaps_.get_row_count();
  }
  return argument_heaps_.get_row(position - 1)[0];
}

void SortBuffer::add_row(const Frame& frame) {
  if (is_complete_) return;
  if (can_stop_early_) {
    if (is_satisfied(frame)) return;
    is_complete_ = ++added_counts_.get_counter(frame) == end_count_ && !is_correlated_;
  }
  const auto new_row = static_cast<std::uint32_t>(rows_.get_row_count());
  if (!keeps_best_rows_) return rows_.append_row(frame, slots_);
  std::vector<std::uint32_t>& heap = is_correlated_ ? find_or_add_heap(frame) : best_rows_;
  const auto get_value = [&](std::size_t column) -> const Value& { return frame[slots_[column]]; };
  const bool is_full = heap.size() == end_count_;
  if (is_full && !is_before(get_value, heap.front())) return;
  rows_.append_row(frame, slots_);
  context_.budget -= static_cast<WorkBudget>(std::bit_width(heap.size())) * 2;
  if (is_full) {
    std::ranges::pop_heap(heap, get_comparator());
    rows_.swap_rows(heap.back(), new_row);
    rows_.remove_last_row();
  } else {
    heap.push_back(new_row);
  }
  std::ranges::push_heap(heap, get_comparator());
}

const Value* SortBuffer::find_sort_bound() const {
  const bool is_full = keeps_best_rows_ && !best_rows_.empty() && best_rows_.size() == end_count_;
  return is_full ? rows_.get_row(best_rows_.front()).data() : nullptr;
}

bool SortBuffer::encode_partial(ByteWriter& writer) {
  for (; encoded_count_ < rows_.get_row_count(); ++encoded_count_) {
    if (context_.budget <= 0) return false;
    context_.budget -= kRowCost;
    begin_record(writer);
    for (const Value& value : rows_.get_row(encoded_count_)) value.encode(writer);
  }
  return true;
}

void SortBuffer::merge_record(ByteReader& reader, Frame& frame) {
  decode_slots(reader, context_.get_schema(), slots_, frame);
  add_row(frame);
}

void SortBuffer::sort_next_run() {
  const std::size_t begin = order_.get_row_count();
  const std::size_t end = std::min(begin + kSegmentEntryCount, rows_.get_row_count());
  for (std::size_t index = begin; index < end; ++index) {
    order_.begin_row().push_back(static_cast<std::uint32_t>(index));
  }
  std::ranges::sort(order_.get_segment(begin), get_comparator());
  context_.budget -= static_cast<WorkBudget>(end - begin) * 3 * kRowCost;
  run_heads_.push_back(static_cast<std::uint32_t>(begin));
  std::ranges::push_heap(run_heads_, get_head_comparator());
}

DrainState SortBuffer::drain_row(Frame& frame) {
  if (order_.get_row_count() < rows_.get_row_count()) {
    sort_next_run();
    return DrainState::kBusy;
  }
  if (run_heads_.empty()) return DrainState::kDone;
  context_.budget -= static_cast<WorkBudget>(std::bit_width(run_heads_.size() - 1)) * kRowCost;
  std::ranges::pop_heap(run_heads_, get_head_comparator());
  std::uint32_t& head = run_heads_.back();
  rows_.load_row(order_.get_row(head)[0], slots_, frame);
  if (++head % kSegmentEntryCount == 0 || head == order_.get_row_count()) {
    run_heads_.pop_back();
  } else {
    std::ranges::push_heap(run_heads_, get_head_comparator());
  }
  const std::uint64_t position = drained_counts_.get_counter(frame)++;
  return position >= skip_count_ && position < end_count_ ? DrainState::kRow : DrainState::kBusy;
}

}  // namespace epochgraph
