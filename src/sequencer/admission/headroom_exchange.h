// Measures this member's memory and disk space, and exchanges the result with the other members,
// so that each ProgressTable has that of the whole group. It also receives the gateways' reports.
// The members' messages carry their LocationVote too.
// Ownership: the constructor's arguments outlive the object.
#pragma once

#include "resources/resource_sampler.h"
#include "rpc/server_context.h"
#include "sequencer/feed/progress_table.h"
#include "sequencer/membership/location_votes.h"
#include "sequencer/settings.h"

namespace epochgraph {

// The size of the log's cache, and of the slices' cache.
std::uint64_t compute_cache_bytes(const SequencerSettings& settings, const MemoryBudget& memory,
                                  bool is_memory_short);

class HeadroomExchange {
 public:
  HeadroomExchange(const ServerContext& context, const EpochHistory& history,
                   ProgressTable& progress);

  // True while a quarter of the memory reserve is in use. The throttle prevents that only for a
  // majority, and a replica in the same process can take more.
  bool is_memory_short() const;
  // Measures the memory once the applied entries may have taken a part of it. A replay adds the
  // hashes of many seconds between two periodic samples.
  void record_applied_bytes(std::uint64_t byte_count);
  void record_cached_bytes(std::uint64_t byte_count) { caches_.set_held_bytes(byte_count); }
  const LocationVotes& get_location_votes() const { return location_votes_; }

 private:
  void update_own_vote();
  void update_disk_claims();
  void publish_sample(const MemoryUsage& usage, Epoch epoch);

  const ServerContext& context_;
  const EpochHistory& history_;
  ProgressTable& progress_;
  DiskAccount& disk_;
  DiskReservation snapshot_claim_ = disk_.create_claim("the next snapshot");
  LocationVotes location_votes_;
  LocationVote own_vote_;
  Epoch own_vote_version_;  // Of the catalog.
  ResourceSampler sampler_;
  MemoryReservation caches_{context_.memory, MemoryConsumer::kSequencerCaches};
  MemoryReservation stream_states_{context_.memory, MemoryConsumer::kStreamStates};
};

}  // namespace epochgraph
