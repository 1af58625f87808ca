// Measures this member's memory and disk space, and exchanges the result with the other members,
// so that each ProgressTable has that of the whole group.
// Ownership: the constructor's arguments outlive the object.
#pragma once

#include "resources/resource_sampler.h"
#include "rpc/server_context.h"
#include "sequencer/feed/progress_table.h"

namespace epochgraph {

// Divides cache_bytes while is_memory_short.
inline constexpr std::int64_t kShortMemoryCacheDivisor = 4;

class HeadroomExchange {
 public:
  HeadroomExchange(const ServerContext& context, const EpochHistory& history,
                   ProgressTable& progress);

  // True while a quarter of the memory reserve is in use. The throttle prevents that only for a
  // majority, and a replica in the same process can take more.
  bool is_memory_short() const { return is_memory_short_; }
  // Measures the memory once the applied entries may have taken a part of it. A replay adds the
  // hashes of many seconds between two periodic samples.
  void record_applied_bytes(std::uint64_t byte_count);

 private:
  void record_memory(const Headroom& memory);
  void publish_sample(const ResourceSample& sample, Epoch epoch);

  const ServerContext& context_;
  const EpochHistory& history_;
  ProgressTable& progress_;
  ResourceSampler sampler_;
  bool is_memory_short_ = false;
  std::uint64_t credit_bytes_ = 0;  // Of the log, until the next measurement.
};

}  // namespace epochgraph
