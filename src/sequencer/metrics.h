// Counters of the sequencer role since the server's start.
#pragma once

#include <cstdint>

#include "base/metric_writer.h"

namespace epochgraph {

struct SequencerCounters {
  std::uint64_t won_election_count = 0;
  std::uint64_t committed_byte_count = 0;
  std::uint64_t admitted_batch_count = 0;
  std::uint64_t throttled_batch_count = 0;
  std::uint64_t conflicting_batch_count = 0;
  std::uint64_t diverged_replica_count = 0;
  std::uint64_t installed_snapshot_count = 0;

  // The stages of an epoch, in order.
  LatencyHistogram hold_latency;
  LatencyHistogram seal_latency;
  LatencyHistogram commit_latency;
  LatencyHistogram delivery_latency;
  LatencyHistogram close_latency;
};

}  // namespace epochgraph
