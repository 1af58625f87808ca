// Counters of the sequencer role since the server's start.
#pragma once

#include <cstdint>

namespace epochgraph {

struct SequencerCounters {
  std::uint64_t won_election_count = 0;
  std::uint64_t committed_byte_count = 0;
  std::uint64_t admitted_batch_count = 0;
  std::uint64_t throttled_batch_count = 0;
  std::uint64_t conflicting_batch_count = 0;
  std::uint64_t diverged_replica_count = 0;
  std::uint64_t installed_snapshot_count = 0;
};

}  // namespace epochgraph
