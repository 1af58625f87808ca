// A first-in, first-out log of the values that updates replaced. Positions in it are also the
// partition's logical clock: a change is part of an epoch if it precedes the epoch's end position.
// The records about one object form a chain from the newest to the oldest; see also UndoIndex.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <limits>
#include <string_view>
#include <utility>

#include "base/work_budget.h"
#include "graph/memory/pages.h"

namespace epochgraph::graph_internal {

using UndoPosition = std::uint64_t;

inline constexpr UndoPosition kBeforeAll = 0;  // Also the end of a chain.
inline constexpr UndoPosition kNever = std::numeric_limits<UndoPosition>::max();

inline constexpr int kUndoPositionBits = 54;

// The undo records of one node or edge block.
struct UndoChain {
  UndoPosition head : kUndoPositionBits = kBeforeAll;  // The newest record.
  std::uint64_t length : 8 = 0;  // An upper bound of the retained records, unless `is_indexed`.
  std::uint64_t is_indexed : 1 =
      0;  // The records are in an UndoIndex, and their links are invalid.
  std::uint64_t has_old_rows : 1 = 0;  // For a block: 0 if all records are of inserts.
};

class UndoLog {
 public:
  static constexpr std::size_t kChunkBytes = 256 << 10;

  // Records below the start must not be accessed.
  UndoPosition get_start() const { return start_; }
  UndoPosition get_end() const { return end_; }

  // `payload` is smaller than a chunk: it refers to long strings instead of containing them.
  UndoPosition append_record(UndoPosition previous, std::string_view payload);
  // Returns a new position without a record.
  UndoPosition advance_clock() { return allocate_bytes(1); }

  UndoPosition get_previous(UndoPosition position) const;
  void set_previous(UndoPosition position, UndoPosition previous);
  // The view starts with the payload, whose format must be self-delimiting, and ends within its
  // chunk.
  std::string_view get_payload(UndoPosition position) const {
    const std::size_t size = std::min(end_ - position, kChunkBytes - position % kChunkBytes);
    return {get_address(position) + kLinkBytes, size - kLinkBytes};
  }

  void advance_start(UndoPosition position);
  // Frees all records, and moves the start and the end past both the end and `position`.
  void restart_after(UndoPosition position);
  bool has_expired_chunks() const { return first_chunk_index_ < start_ / kChunkBytes; }
  void free_expired_chunks(WorkBudget& budget);
  std::size_t get_reserved_bytes() const { return chunks_.size() * kChunkBytes; }

 private:
  static constexpr std::size_t kLinkBytes = 5;  // The distance to the previous record.

  char* get_address(UndoPosition position) const {
    return chunks_[position / kChunkBytes - first_chunk_index_].get() + position % kChunkBytes;
  }
  UndoPosition allocate_bytes(std::size_t size) {
    if (end_ + size > mapped_end_) [[unlikely]]
      add_chunk(size);
    return std::exchange(end_, end_ + size);
  }
  // Moves the end to a new chunk, for a record of `size` bytes.
  void add_chunk(std::size_t size);
  void write_link(char* address, UndoPosition position, UndoPosition previous) const;

  std::deque<Pages> chunks_;  // No record spans two.
  std::uint64_t first_chunk_index_ = 1;
  Pages spare_chunk_;  // Avoids page faults in the steady state.
  UndoPosition start_ = kChunkBytes;
  UndoPosition end_ = kChunkBytes;
  UndoPosition mapped_end_ = kChunkBytes;  // Of the last chunk.
};

}  // namespace epochgraph::graph_internal
