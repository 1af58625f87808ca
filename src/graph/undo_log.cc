#include "graph/undo_log.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "graph/arena.h"

namespace epochgraph::graph_internal {

UndoLog::~UndoLog() {
  for (char* chunk : chunks_) unmap_memory(chunk, kChunkBytes);
  if (spare_chunk_ != nullptr) unmap_memory(spare_chunk_, kChunkBytes);
}

UndoPosition UndoLog::allocate_bytes(std::size_t size) {
  const UndoPosition mapped_end = (first_chunk_index_ + chunks_.size()) * kChunkBytes;
  // A ByteReader of a payload may load a whole varint's bytes, whatever its real length.
  const std::size_t readable_size = size + kMaxVarintBytes;
  if (end_ + readable_size > mapped_end) {
    end_ = mapped_end;
    const std::size_t chunk_count = (readable_size + kChunkBytes - 1) / kChunkBytes;
    char* address = chunk_count == 1 ? std::exchange(spare_chunk_, nullptr) : nullptr;
    if (address == nullptr) address = map_memory(chunk_count * kChunkBytes);
    for (std::size_t index = 0; index < chunk_count; ++index) {
      chunks_.push_back(address + index * kChunkBytes);
    }
  }
  return std::exchange(end_, end_ + size);
}

UndoPosition UndoLog::append_record(UndoPosition previous, std::string_view payload) {
  const UndoPosition position = allocate_bytes(kLinkBytes + payload.size());
  set_previous(position, previous);
  char* address = get_address(position);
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
  const std::uint64_t distance = previous < start_ ? 0 : position - previous;
  GRAPH_CHECK(distance >> (8 * kLinkBytes) == 0, "undo log retains {} bytes", distance);
  std::memcpy(get_address(position), &distance, kLinkBytes);
}

void UndoLog::advance_start(UndoPosition position) { start_ = std::max(start_, position); }

void UndoLog::free_expired_chunks(WorkBudget& budget) {
  for (; budget > 0 && has_expired_chunks(); ++first_chunk_index_) {
    if (spare_chunk_ == nullptr) {
      spare_chunk_ = chunks_.front();
    } else {
      unmap_memory(chunks_.front(), kChunkBytes);
      budget -= 2000;
    }
    chunks_.pop_front();
  }
}

}  // namespace epochgraph::graph_internal
