// The main loop's record of the feed: a TimelineView with the newest metadata and all streams. It
// exports the changes that keep each loop's own TimelineView current.
// Threads: the main loop's.
#pragma once

#include <absl/container/btree_set.h>

#include "gateway/view/metadata_table.h"
#include "gateway/view/timeline_view.h"
#include "gateway/view/unrecorded_commands.h"

namespace epochgraph {

class EpochTimeline : public TimelineView {
 public:
  explicit EpochTimeline(CatalogPtr initial_catalog) : TimelineView(std::move(initial_catalog)) {}

  // Returns false, and changes nothing, if `update` does not continue the known history.
  bool apply_update(FeedUpdate update, MonotonicTime now);
  // Requires history. Each entry is exported once, so every view must apply every result, in order.
  TimelineChanges export_changes();
  // Keeps the positions from `horizon` on, which is the lowest horizon of any view.
  void retain_positions_from(Epoch horizon) { view_horizon_ = horizon; }

  const StreamHistories& get_streams() const { return streams_->histories; }
  // All streams if there are at most `max_count`; otherwise up to that many of those that advanced
  // last. Sorted by name. The work does not depend on the number of streams.
  std::vector<const StreamHistories::value_type*> list_recent_streams(std::size_t max_count) const;
  // At the newest epoch.
  const MetadataTable& get_metadata() const { return metadata_; }
  const UnrecordedCommands& get_unrecorded_commands() const { return unrecorded_commands_; }

 private:
  using TimelineView::apply_changes;

  void append_epoch(EpochSummary& summary, MonotonicTime now);
  void discard_expired_changes();

  std::shared_ptr<SharedStreams> writable_streams_;  // Equals streams_ once there is history.
  MetadataTable metadata_;
  UnrecordedCommands unrecorded_commands_;
  // The epoch and the stream of each change after the horizon, in epoch order.
  std::deque<std::pair<Epoch, StreamHistories::iterator>> changes_;
  // The epoch of the last change and the name of each stream.
  absl::btree_set<std::pair<Epoch, std::string_view>> last_changes_;
  Epoch first_unexported_epoch_;
  std::optional<Epoch> view_horizon_;
};

}  // namespace epochgraph
