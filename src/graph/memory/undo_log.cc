#include "graph/memory/undo_log.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace epochgraph::graph_internal {

void UndoLog::add_chunk(std::size_t size) {
  GRAPH_CHECK(size <= kChunkBytes && mapped_end_ >> kUndoPositionBits == 0,
              "undo record of {} bytes at position {}", size, mapped_end_);
  end_ = std::exchange(mapped_end_, mapped_end_ + kChunkBytes);
  chunks_.push_back(spare_chunk_ != nullptr
                        ? std::move(spare_chunk_)
                        : std::move(allocate_pages(1, kChunkBytes, kPageBytes)[0]));
}

inline void UndoLog::write_link(char* address, UndoPosition position, UndoPosition previous) const {
  const std::uint64_t distance = previous < start_ ? 0 : position - previous;
  GRAPH_CHECK(distance >> (8 * kLinkBytes) == 0, "undo log retains {} bytes", distance);
  std::memcpy(address, &distance, kLinkBytes);
}

UndoPosition UndoLog::append_record(UndoPosition previous, std::string_view payload) {
  const UndoPosition position = allocate_bytes(kLinkBytes + payload.size());
  char* address = chunks_.back().get() + position % kChunkBytes;
  write_link(address, position, previous);
  std::memcpy(address + kLinkBytes, payload.data(), payload.size());
  __builtin_prefetch(address + 512, 1);
  return position;
}

UndoPosition UndoLog::get_previous(UndoPosition position) const {
  std::uint64_t distance = 0;
  std::memcpy(&distance, get_address(position), kLinkBytes);
  return distance == 0 ? kBeforeAll : position - distance;
}

void UndoLog::set_previous(UndoPosition position, UndoPosition previous) {
  write_link(get_address(position), position, previous);
}

void UndoLog::advance_start(UndoPosition position) { start_ = std::max(start_, position); }

void UndoLog::restart_after(UndoPosition position) {
  chunks_.clear();
  spare_chunk_.reset();
  first_chunk_index_ = std::max(position, end_) / kChunkBytes + 1;
  start_ = end_ = mapped_end_ = first_chunk_index_ * kChunkBytes;
}

void UndoLog::free_expired_chunks(WorkBudget& budget) {
  for (; budget > 0 && has_expired_chunks(); ++first_chunk_index_) {
    if (spare_chunk_ == nullptr) {
      spare_chunk_ = std::move(chunks_.front());
    } else {
      charge_work(budget, 2000);
    }
    chunks_.pop_front();
  }
}

}  // namespace epochgraph::graph_internal
