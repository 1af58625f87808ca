// Decides when the leader seals the next epoch (journal/design/epoch-protocol.md).
//
// Every epoch costs each storage server a message and a sync, so the interval grows with the number
// of servers and replicas, and with the measured time from sealing to closing when disks or cores
// are saturated.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "model/catalog.h"
#include "sequencer/settings.h"

namespace epochgraph {

class EpochPacer {
 public:
  // `settings` outlives the pacer.
  explicit EpochPacer(const SequencerSettings& settings) : settings_(settings) {}

  void set_topology(const Topology& topology);
  void record_seal(Epoch epoch, bool has_content, MonotonicTime now);
  // For an extra epoch between two regular ones. It does not delay the next one.
  void record_extra_seal(Epoch epoch, MonotonicTime now);
  void record_close(Epoch closed_epoch, MonotonicTime now);
  // Call after appending a close record.
  void mark_close_recorded() { has_unrecorded_close_ = false; }

  // Between two epochs with content.
  Duration get_interval() const;
  // The interval while epochs close quickly.
  Duration get_min_interval() const;
  // An empty epoch does not delay the next one with content. It is due at once while a close is
  // unrecorded, because acknowledgements wait for an entry that records the close.
  MonotonicTime get_seal_time(bool has_content, MonotonicTime now) const;
  // True if an epoch with content has closed since the last entry, and no epoch with content is
  // about to be sealed.
  bool is_close_record_due(bool has_content, MonotonicTime now) const;
  // The last sealed epoch with content.
  Epoch get_content_epoch() const { return content_epoch_; }

 private:
  const SequencerSettings& settings_;
  Duration fan_out_interval_{};
  std::optional<MonotonicTime> last_seal_time_;
  std::optional<MonotonicTime> last_content_time_;
  std::deque<std::pair<Epoch, MonotonicTime>> unclosed_seals_;  // With content.
  Epoch content_epoch_;
  Duration close_latency_{};
  bool has_unrecorded_close_ = false;
};

}  // namespace epochgraph
