// The entries of consecutive committed epochs. All event loops share them in chunks, because their
// number grows for as long as closing is stalled.
//
// Threads: one for each object. Only the original object appends entries. A published entry never
// changes, and a copy reads none beyond its own end, so no lock is needed.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>

#include "gateway/freshness/source_watermark.h"
#include "model/catalog.h"

namespace epochgraph {

struct TimelineEntry {
  TimestampMs get_read_time() const { return timestamp + time_offset_ms; }

  Epoch epoch;
  TimestampMs timestamp = 0;
  CatalogPtr catalog;
  MonotonicTime receive_time;
  std::shared_ptr<const SourceWatermarks> watermarks;  // Not null.
  bool is_time_unconfirmed = false;                    // See kUnconfirmedTimeKey.
  bool is_empty = false;            // Changes no stream position, metadata or catalog.
  std::int64_t time_offset_ms = 0;  // See kUnconfirmedTimeKey.
};

class TimelineEntries {
 public:
  bool empty() const { return begin_ == end_; }
  std::size_t size() const { return end_ - begin_; }
  const TimelineEntry& operator[](std::size_t index) const {
    const std::size_t offset = begin_ % kChunkSize + index;
    return (*chunks_[offset / kChunkSize])[offset % kChunkSize];
  }
  const TimelineEntry& front() const { return (*this)[0]; }
  const TimelineEntry& back() const { return (*this)[size() - 1]; }
  // The index of the oldest entry at or after `epoch`, or size().
  std::size_t find_index_from(Epoch epoch) const;

  void push_back(TimelineEntry entry);
  void pop_front();
  void clear() { *this = {}; }

  // Shares the entries from `index` on.
  TimelineEntries share_suffix(std::size_t index) const;
  // `suffix` comes from the same original as these entries. Returns false, and drops them, if it
  // does not start at their end.
  bool append_suffix(const TimelineEntries& suffix);

 private:
  // An expired entry keeps its catalog until its whole chunk has expired.
  static constexpr std::size_t kChunkSize = 32;
  using Chunk = std::array<TimelineEntry, kChunkSize>;

  std::deque<std::shared_ptr<Chunk>> chunks_;  // The first has the position `begin_`.
  // Positions count the entries that the original has appended.
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace epochgraph
