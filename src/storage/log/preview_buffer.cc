#include "storage/log/preview_buffer.h"

#include <algorithm>

namespace epochgraph::storage {

void PreviewBuffer::add_preview(const DeliveredEpoch& epoch) {
  if (!previews_.empty() && previews_.back().epoch.position != epoch.previous) previews_.clear();
  Preview& preview = previews_.emplace_back(Preview{epoch});
  preview.slices.reserve(epoch.slices.size());
  for (PartitionSlice& slice : preview.epoch.slices)
    slice.records = preview.slices.emplace_back(slice.records);
}

void PreviewBuffer::record_commit(const EpochPosition& position) {
  // Both the leader and the member announce each commit.
  if (recent_commits_.size() == 2 * kMaxPreviewCount) recent_commits_.pop_front();
  recent_commits_.push_back(position);
}

std::list<PreviewBuffer::Preview> PreviewBuffer::take_committed_previews() {
  const auto last = std::find_if(previews_.rbegin(), previews_.rend(), [&](const Preview& preview) {
    return std::ranges::count(recent_commits_, preview.epoch.position) > 0;
  });
  std::list<Preview> committed;
  committed.splice(committed.end(), previews_, previews_.begin(), last.base());
  return committed;
}

}  // namespace epochgraph::storage
