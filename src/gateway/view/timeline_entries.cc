#include "gateway/view/timeline_entries.h"

#include <utility>

#include "base/check.h"

namespace epochgraph {

std::size_t TimelineEntries::find_index_from(Epoch epoch) const {
  std::size_t first = 0;
  for (std::size_t last = size(); first < last;) {
    const std::size_t middle = first + (last - first) / 2;
    if ((*this)[middle].epoch < epoch) {
      first = middle + 1;
    } else {
      last = middle;
    }
  }
  return first;
}

void TimelineEntries::push_back(TimelineEntry entry) {
  if (end_ % kChunkSize == 0) chunks_.push_back(std::make_shared<Chunk>());
  TimelineEntry& slot = (*chunks_.back())[end_++ % kChunkSize];
  GRAPH_CHECK(!slot.watermarks, "epoch {} overwrites the shared entry of epoch {}", entry.epoch,
              slot.epoch);
  slot = std::move(entry);
}

void TimelineEntries::pop_front() {
  if (++begin_ % kChunkSize == 0) chunks_.pop_front();
}

TimelineEntries TimelineEntries::share_suffix(std::size_t index) const {
  TimelineEntries suffix;
  const auto chunk_index = static_cast<std::ptrdiff_t>((begin_ % kChunkSize + index) / kChunkSize);
  suffix.chunks_.assign(chunks_.begin() + chunk_index, chunks_.end());
  suffix.begin_ = begin_ + index;
  suffix.end_ = end_;
  return suffix;
}

bool TimelineEntries::append_suffix(const TimelineEntries& suffix) {
  if (empty() || suffix.begin_ != end_) {
    *this = suffix;
    return false;
  }
  // Both have a partly filled last chunk of these entries.
  chunks_.insert(chunks_.end(), suffix.chunks_.begin() + (end_ % kChunkSize == 0 ? 0 : 1),
                 suffix.chunks_.end());
  end_ = suffix.end_;
  return true;
}

}  // namespace epochgraph
