#include "query/execution/sort_buffer.h"

#include <algorithm>
#include <bit>

#include "cypher/value/comparison.h"
#include "query/subrequest/wire_format.h"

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
  for (const Slot slot : sink.tie_breakers) add_column(slot, false);
  keeps_ties_ = sink.keeps_ties;
  compared_column_count_ = slots_.size() + (keeps_ties_ ? 0 : sink.carried.size());
  for (const Slot slot : sink.carried) add_column(slot, false);
  rows_.reset(slots_.size());

  is_correlated_ = argument_index != kNoSlot;
  std::tie(skip_count_, end_count_) = read_row_range(frame, sink.skip, sink.limit);
  keeps_best_rows_ = sink.limit != kNoSlot && !sink.keeps_first_rows;
  GRAPH_CHECK(keeps_best_rows_ || !keeps_ties_, "only a sort with a limit keeps ties");
  can_stop_early_ = sink.keeps_first_rows || sink.stops_at_ordinal;
  stop_ordinal_ = sink.stops_at_ordinal ? sink.ordinal : kNoSlot;
  needs_ordinal_ties_ = sink.skip != kNoSlot;
  is_complete_ = end_count_ == skip_count_;
  added_counts_.reset(argument_index);
  drained_counts_.reset(argument_index);
}

void SortBuffer::clear() {
  slots_.clear();
  is_descending_.clear();
  rows_.reset();
  encoded_count_ = 0;
  reset_buffer(best_rows_.heap);
  reset_buffer(best_rows_.ties);
  reset_buffer(evicted_rows_);
  argument_best_rows_.reset(context_, 1);
  order_.reset(context_, 1);
  reset_buffer(run_heads_);
  added_counts_.reset(kNoSlot);
  drained_counts_.reset(kNoSlot);
}

template <typename GetValue>
int SortBuffer::compare_rows(GetValue get_left_value, std::uint32_t right) const {
  const Value* right_row = rows_.get_row(right).data();
  for (std::size_t column = 0; column < compared_column_count_; ++column) {
    const Value& left_value = get_left_value(column);
    const Value& right_value = right_row[column];
    if (left_value.has_same_bits(right_value)) continue;
    const bool are_integers = left_value.get_type() == right_value.get_type() &&
                              (left_value.is_int() || left_value.is_datetime());
    if (are_integers && left_value.get_int() != right_value.get_int()) {
      return (left_value.get_int() < right_value.get_int()) != is_descending_[column] ? -1 : 1;
    }
    const int order =
        context_.charge_comparisons([&] { return compare_for_ordering(left_value, right_value); });
    if (order != 0) return (order < 0) != is_descending_[column] ? -1 : 1;
  }
  for (std::size_t column = 0; column < compared_column_count_ && !keeps_ties_; ++column) {
    const int order = context_.charge_comparisons(
        [&] { return compare_representations(get_left_value(column), right_row[column]); });
    if (order != 0) return order;
  }
  return 0;
}

int SortBuffer::compare_rows(std::uint32_t left, std::uint32_t right) const {
  const Value* left_row = rows_.get_row(left).data();
  return compare_rows([&](std::size_t column) -> const Value& { return left_row[column]; }, right);
}

bool SortBuffer::is_satisfied(const Frame& frame) {
  if (!stops_at_ordinal()) return added_counts_.get_counter(frame) >= end_count_;
  const Value* last_ordinal = find_sort_bound(frame);
  return last_ordinal != nullptr && last_ordinal->is_int() &&
         follows_ordinal(frame, last_ordinal->get_int());
}

SortBuffer::BestRows& SortBuffer::find_or_add_best_rows(const Frame& frame) {
  if (!is_correlated_) return best_rows_;
  std::uint64_t& position = added_counts_.get_counter(frame);
  if (position == 0) {
    argument_best_rows_.begin_row().emplace_back();
    position = argument_best_rows_.get_row_count();
  }
  return argument_best_rows_.get_row(position - 1)[0];
}

void SortBuffer::add_row(const Frame& frame) {
  if (is_complete_) return;
  if (can_stop_early_ && !stops_at_ordinal()) {
    if (is_satisfied(frame)) return;
    is_complete_ = ++added_counts_.get_counter(frame) == end_count_ && !is_correlated_;
  }
  keeps_best_rows_ ? keep_if_best(frame) : rows_.append_row(frame, slots_);
}

void SortBuffer::keep_if_best(const Frame& frame) {
  GRAPH_CHECK(encoded_count_ == 0 && order_.get_row_count() == 0,
              "a sort gets a row after it has started to yield rows");
  auto& [heap, ties] = find_or_add_best_rows(frame);
  const auto get_value = [&](std::size_t column) -> const Value& { return frame[slots_[column]]; };
  if (heap.size() == end_count_) {
    const int order = compare_rows(get_value, heap.front());
    if (order == 0 && keeps_ties_) ties.push_back(store_row(frame));
    if (order >= 0) return;
    if (!keeps_ties_) return replace_worst_row(frame, heap);
    std::ranges::pop_heap(heap, get_comparator());
    ties.push_back(heap.back());
    heap.pop_back();
  }
  context_.charge_work(static_cast<WorkBudget>(std::bit_width(heap.size())) * 2);
  heap.push_back(store_row(frame));
  std::ranges::push_heap(heap, get_comparator());
  if (ties.empty() || compare_rows(ties.back(), heap.front()) == 0) return;
  context_.charge_work(std::ssize(ties));
  for (const std::uint32_t row : ties) {
    evicted_rows_.push_back(row);
    std::ranges::push_heap(evicted_rows_);
  }
  ties.clear();
}

void SortBuffer::replace_worst_row(const Frame& frame, std::vector<std::uint32_t>& heap) {
  context_.charge_work(static_cast<WorkBudget>(std::bit_width(heap.size())) * 2);
  const std::uint32_t row = heap.front();
  rows_.replace_row(row, frame, slots_);
  std::size_t position = 0;
  for (std::size_t child = 1; child < heap.size(); child = position * 2 + 1) {
    if (child + 1 < heap.size() && is_before(heap[child], heap[child + 1])) ++child;
    if (!is_before(row, heap[child])) break;
    heap[position] = heap[child];
    position = child;
  }
  heap[position] = row;
}

std::uint32_t SortBuffer::store_row(const Frame& frame) {
  const auto last_row = static_cast<std::uint32_t>(rows_.get_row_count());
  rows_.append_row(frame, slots_);
  if (evicted_rows_.empty()) return last_row;
  const std::uint32_t row = evicted_rows_.back();
  evicted_rows_.pop_back();
  rows_.swap_rows(row, last_row);
  rows_.remove_last_row();
  return row;
}

bool SortBuffer::remove_evicted_rows() {
  while (!evicted_rows_.empty()) {
    std::ranges::pop_heap(evicted_rows_);
    const std::size_t last_row = rows_.get_row_count() - 1;
    if (evicted_rows_.back() != last_row) rows_.swap_rows(evicted_rows_.back(), last_row);
    rows_.remove_last_row();
    evicted_rows_.pop_back();
    if (!context_.charge_work(kRowCost)) return false;
  }
  return true;
}

const Value* SortBuffer::find_sort_bound(const Frame& frame) {
  if (!keeps_best_rows_) return nullptr;
  const std::vector<std::uint32_t>& heap = find_or_add_best_rows(frame).heap;
  if (heap.empty() || heap.size() < end_count_) return nullptr;
  return &rows_.get_row(heap.front())[is_correlated_ ? 1 : 0];
}

bool SortBuffer::has_excess_ties() const {
  constexpr std::size_t kMaxTieCount = 64 << 10;
  const std::size_t row_count = rows_.get_row_count() - evicted_rows_.size();
  return keeps_ties_ && row_count > end_count_ &&
         row_count - end_count_ > context_.settings.scale_threshold(kMaxTieCount);
}

bool SortBuffer::encode_partial(ByteWriter& writer) {
  if (!remove_evicted_rows()) return false;
  for (; encoded_count_ < rows_.get_row_count(); ++encoded_count_) {
    if (context_.budget <= 0) return false;
    context_.charge_work(kRowCost);
    begin_record(writer);
    encode_row_values(writer, rows_.get_row(encoded_count_), context_);
  }
  return true;
}

void SortBuffer::merge_record(ByteReader& reader, Frame& frame) {
  decode_slots(reader, context_, slots_, frame);
  add_row(frame);
}

void SortBuffer::sort_next_run() {
  const std::size_t begin = order_.get_row_count();
  const std::size_t end = std::min(begin + kSegmentEntryCount, rows_.get_row_count());
  for (std::size_t index = begin; index < end; ++index) {
    order_.begin_row().push_back(static_cast<std::uint32_t>(index));
  }
  std::ranges::sort(order_.get_segment(begin), get_comparator());
  context_.charge_work(static_cast<WorkBudget>(end - begin) * 3 * kRowCost);
  run_heads_.push_back(static_cast<std::uint32_t>(begin));
  std::ranges::push_heap(run_heads_, get_head_comparator());
}

DrainState SortBuffer::drain_row(Frame& frame) {
  if (!remove_evicted_rows()) return DrainState::kBusy;
  if (order_.get_row_count() < rows_.get_row_count()) {
    sort_next_run();
    return DrainState::kBusy;
  }
  if (run_heads_.empty()) return DrainState::kDone;
  context_.charge_work(static_cast<WorkBudget>(std::bit_width(run_heads_.size() - 1)) * kRowCost);
  std::ranges::pop_heap(run_heads_, get_head_comparator());
  std::uint32_t& head = run_heads_.back();
  rows_.load_row(order_.get_row(head)[0], slots_, frame);
  if (++head % kSegmentEntryCount == 0 || head == order_.get_row_count()) {
    run_heads_.pop_back();
  } else {
    std::ranges::push_heap(run_heads_, get_head_comparator());
  }
  if (keeps_ties_) return DrainState::kRow;
  const std::uint64_t position = drained_counts_.get_counter(frame)++;
  return position >= skip_count_ && position < end_count_ ? DrainState::kRow : DrainState::kBusy;
}

}  // namespace epochgraph
