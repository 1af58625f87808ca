#include "graph/partials/row_change_log.h"

#include <algorithm>

#include "graph/adjacency/edge_undo.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kFreeCost = 3;
constexpr std::ptrdiff_t kPrefetchDistance = 4;
constexpr std::size_t kMaxPrefetchBytes = 128;

std::size_t measure_change(const RowChange& change) {
  return sizeof(change) + change.encoded_row.size();
}

}  // namespace

RowChange RowChange::make_change(UndoPosition position, bool is_removal, RowSpan row,
                                 const RowLayout& layout) {
  thread_local std::string buffer;  // Avoids the reallocations of a growing string.
  const EdgeKey key = get_row_key(row, layout.time_column);
  RowChange change{{position, key},
                   is_removal,
                   std::string(encode_edge_undo(key, row, kNever, layout, buffer, SIZE_MAX))};
  record_work(10 + compute_byte_cost(change.encoded_row.size()));
  constexpr std::size_t kMaxBufferBytes = 16 << 10;
  if (buffer.size() > kMaxBufferBytes) std::string().swap(buffer);
  return change;
}

void RowChange::decode_row(EdgeRow& row) const {
  UndoPosition death = kNever;
  EdgeUndoReader(encoded_row).read_old_row(row, death);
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
  auto write = std::ranges::lower_bound(writes_, begin, {}, &RowChange::id);
  auto death = deaths_.lower_bound({begin});
  while (write != writes_.end() || death != deaths_.end()) {
    const bool is_write = death == deaths_.end() || (write != writes_.end() && *write < *death);
    const RowChange& change = is_write ? *write++ : *death++;
    if (change.id.position >= end) break;
    // The writer's thread has allocated the rows, so none is in this CPU's cache.
    if (writes_.end() - write > kPrefetchDistance) {
      const std::string& row = write[kPrefetchDistance].encoded_row;
      prefetch_bytes(row.data(), std::min(row.size(), kMaxPrefetchBytes));
    }
    if (!visitor(change)) return false;
  }
  return true;
}

bool RowChangeLog::trim_changes(UndoPosition min_start, std::size_t max_byte_count,
                                WorkBudget& budget) {
  start_ = std::max(start_, min_start);
  for (; !is_empty(); charge_work(budget, kFreeCost)) {
    const bool is_write = deaths_.empty() || (!writes_.empty() && writes_[0] < *deaths_.begin());
    const RowChange& oldest = is_write ? writes_.front() : *deaths_.begin();
    if (oldest.id.position >= start_ && byte_count_ <= max_byte_count) break;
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
