// Keeps a SourceMember for each source, and reports the sources' problems and metrics.
// Threads: the event loop's. Ownership: discard the loop's pending tasks before destroying it.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "api/kafka/source_member.h"
#include "base/metrics.h"

namespace epochgraph {

class SourceSupervisor {
 public:
  explicit SourceSupervisor(const SourceContext& context) : context_(context) {}

  Status start();
  // From now on, asks the other gateways to take this one's sources, and takes none of theirs.
  void begin_drain() { drain_start_time_ = context_.loop.get_time(); }
  // True while such a request is not committed, for at most source_failover_timeout_ms.
  bool has_unfinished_handovers() const;
  void collect_metrics(MetricSamples& samples) const;
  // Stops every consumer, and waits for its threads.
  void join_threads() {
    watches_.clear();
    threads_.join_threads();
  }

 private:
  struct Watch {
    std::unique_ptr<SourceMember> member;
    std::optional<MonotonicTime> encryption_time;
  };

  void run_tick();
  void update_encryption(const SourceState& source, Watch& watch);

  const SourceContext& context_;
  // Destroyed after the consumers, which tell the threads to stop.
  ThreadGroup threads_;
  std::uint64_t takeover_count_ = 0;
  std::map<std::string, Watch> watches_;
  Epoch newest_epoch_;
  MonotonicTime newest_epoch_time_;
  MonotonicTime feed_start_time_;  // Since when epochs have arrived without interruption.
  std::optional<MonotonicTime> drain_start_time_;
};

}  // namespace epochgraph
