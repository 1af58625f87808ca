// The storage of a container that can hold millions of entries. Entries are in segments of a fixed
// count, so that neither growth nor release is one long step.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "query/execution/execution_context.h"

namespace epochgraph {

inline constexpr std::size_t kSegmentEntryCount = 1024;

// `Segment` holds the entries [n * kSegmentEntryCount, (n + 1) * kSegmentEntryCount).
template <typename Segment>
class SegmentList {
 public:
  // The segment exists: the first always does, and ensure_segment adds the others.
  Segment& get_segment(std::size_t entry) {
    return entry < kSegmentEntryCount ? first_ : others_[entry / kSegmentEntryCount - 1];
  }
  const Segment& get_segment(std::size_t entry) const {
    return entry < kSegmentEntryCount ? first_ : others_[entry / kSegmentEntryCount - 1];
  }
  // `entry` is in an existing segment or in the next one.
  Segment& ensure_segment(std::size_t entry) {
    if (entry / kSegmentEntryCount > others_.size()) [[unlikely]] {
      others_.emplace_back();
    }
    return get_segment(entry);
  }
  // Returns the first segment, which stays.
  Segment& discard_other_segments(ExecutionContext& context) {
    context.discard_segments(others_);
    return first_;
  }

 private:
  Segment first_;
  std::vector<Segment> others_;
};

// Rows of `width` consecutive elements.
template <typename Element>
class SegmentedRows {
 public:
  void reset(ExecutionContext& context, std::size_t width) {
    reset_buffer(segments_.discard_other_segments(context));
    width_ = width;
    row_count_ = 0;
  }

  std::size_t get_row_count() const { return row_count_; }
  std::size_t get_width() const { return width_; }
  std::span<Element> get_row(std::size_t index) {
    return {segments_.get_segment(index).data() + index % kSegmentEntryCount * width_, width_};
  }
  std::span<const Element> get_row(std::size_t index) const {
    return {segments_.get_segment(index).data() + index % kSegmentEntryCount * width_, width_};
  }

  void reserve_rows(std::size_t row_count) {
    segments_.get_segment(0).reserve(width_ * std::min(row_count, kSegmentEntryCount));
  }
  // The caller appends `width` elements to the result.
  std::vector<Element>& begin_row() {
    std::vector<Element>& elements = segments_.ensure_segment(row_count_);
    if (elements.size() + width_ > elements.capacity()) [[unlikely]] {
      elements.reserve(width_ * std::clamp(row_count_ * 4, kMinRowCount, kSegmentEntryCount));
    }
    ++row_count_;
    return elements;
  }
  void remove_last_row() {
    std::vector<Element>& elements = segments_.get_segment(--row_count_);
    elements.erase(elements.end() - static_cast<std::ptrdiff_t>(width_), elements.end());
  }
  // The elements of the rows from `first_index`, a multiple of kSegmentEntryCount, to the end of
  // their segment.
  std::vector<Element>& get_segment(std::size_t first_index) {
    return segments_.get_segment(first_index);
  }

 private:
  static constexpr std::size_t kMinRowCount = 4;

  SegmentList<std::vector<Element>> segments_;
  std::size_t width_ = 0;
  std::size_t row_count_ = 0;
};

}  // namespace epochgraph
