#include "graph/partials/row_change_log.h"

#include <algorithm>

#include "graph/adjacency/edge_undo.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kFreeCost = 3;
constexpr std::ptrdiff_t kPrefetchDistance = 8;

std::size_t measure_change(const RowChange& change) {
  const std::size_t capacity = change.encoded_row.capacity();
  return sizeof(change) + (capacity > RowChange().encoded_row.capacity() ? capacity : 0);
}

// Most reads need only the last few writes, so the search starts at the end.
auto find_first_write(const std::deque<RowChange>& writes, const ChangeId& begin) {
  std::ptrdiff_t count = kPrefetchDistance;
  while (count < std::ssize(writes) && (writes.end() - count)->id >= begin) count *= 4;
  return std::ranges::lower_bound(writes.end() - std::min(count, std::ssize(writes)), writes.end(),
                                  begin, {}, &RowChange::id);
}

}  // namespace

RowChange RowChange::make_change(UndoPosition position, bool is_removal, RowSpan row,
                                 const RowLayout& layout) {
  thread_local std::string buffer;  // Avoids the reallocations of a growing string.
  const EdgeKey key = get_row_key(row, layout.time_column);
  const std::string_view bytes = encode_edge_undo(key, row, kNever, layout, buffer, SIZE_MAX);
  RowChange change{{position, key}, is_removal, {bytes.begin(), bytes.end()}};
  record_work(10 + compute_byte_cost(change.encoded_row.size()));
  constexpr std::size_t kMaxBufferBytes = 16 << 10;
  if (buffer.size() > kMaxBufferBytes) std::string().swap(buffer);
  return change;
}

void RowChange::decode_row(EdgeRow& row) const {
  UndoPosition death = kNever;
  EdgeUndoReader(std::string_view(encoded_row.data(), encoded_row.size())).read_old_row(row, death);
}

void RowChangeLog::append_write(RowChange change) {
  byte_count_ += measure_change(change);
  writes_.push_back(std::move(change));
}

void RowChangeLog::add_death(RowChange change) {
  if (change.id.position < start_) return;
  const auto [death, is_new] = deaths_.insert(std::move(change));
  if (is_new) byte_count_ += measure_change(*death);
}

bool RowChangeLog::visit_changes(const ChangeId& begin, UndoPosition end,
                                 absl::FunctionRef<bool(const RowChange&)> visitor) const {
  if (begin.position >= end) return true;
  auto write = find_first_write(writes_, begin);
  auto prefetched = write;
  auto death = deaths_.lower_bound({begin});
  while (write != writes_.end() || death != deaths_.end()) {
    const bool is_write = death == deaths_.end() || (write != writes_.end() && *write < *death);
    const RowChange& change = is_write ? *write++ : *death++;
    if (change.id.position >= end) break;
    // Another thread has written the changes, so none is in this CPU's cache.
    for (; prefetched != writes_.end() && prefetched - write < kPrefetchDistance; ++prefetched)
      prefetch_bytes(&*prefetched, sizeof(RowChange));
    if (!visitor(change)) return false;
  }
  return true;
}

std::size_t RowChangeLog::count_writes(UndoPosition source, UndoPosition target) const {
  const auto [begin, end] = std::minmax(source, target);
  return static_cast<std::size_t>(find_first_write(writes_, {end}) -
                                  find_first_write(writes_, {begin}));
}

bool RowChangeLog::trim_changes(UndoPosition min_start, UndoPosition max_start,
                                std::size_t max_byte_count, WorkBudget& budget) {
  start_ = std::max(start_, min_start);
  for (; !is_empty(); charge_work(budget, kFreeCost)) {
    const bool is_write = deaths_.empty() || (!writes_.empty() && writes_[0] < *deaths_.begin());
    const RowChange& oldest = is_write ? writes_.front() : *deaths_.begin();
    const bool is_excess = byte_count_ > max_byte_count && oldest.id.position < max_start;
    if (oldest.id.position >= start_ && !is_excess) break;
    if (budget <= 0) return false;
    start_ = std::max(start_, oldest.id.position + 1);
    byte_count_ -= measure_change(oldest);
    if (is_write) {
      writes_.pop_front();
    } else {
      deaths_.erase(deaths_.begin());
    }
  }
  return true;
}

}  // namespace epochgraph::graph_internal
