// The work of a storage server that has recently waited for memory or disk space.
// Threads: the event loop's. `loop` outlives the tracker.
#pragma once

#include <cstdint>
#include <map>

#include "base/metrics.h"
#include "io/event_loop.h"

namespace epochgraph::storage {

enum class WaitingWork : std::uint8_t {
  kEpoch,
  kIndexBuild,
  kHubSplit,
  kCheckpointLoad,
  kReplicaCopy,
  kBulkBuild,
  kCheckpointWrite,  // For disk space, like the next one.
  kCatchUp,
};

class WaitTracker {
 public:
  explicit WaitTracker(EventLoop& loop) : loop_(loop) {}

  // `work` counts as waiting for `duration`. The caller repeats this while it waits.
  void record_wait(WaitingWork work, Duration duration = 1500ms);
  bool is_waiting(WaitingWork work) const;
  // See rpc/waiting_work.h.
  void append_samples(MetricSamples& samples) const;

 private:
  EventLoop& loop_;
  std::map<WaitingWork, MonotonicTime> end_times_;
};

}  // namespace epochgraph::storage
