// Measures this member's memory and disk space, and exchanges the result with the other members,
// so that each ProgressTable has that of the whole group.
// Ownership: the constructor's arguments outlive the object.
#pragma once

#include "rpc/resource_sampler.h"
#include "sequencer/feed/progress_table.h"

namespace epochgraph {

class HeadroomExchange {
 public:
  HeadroomExchange(const ServerContext& context, const EpochHistory& history,
                   ProgressTable& progress);

  // True while a quarter of the memory reserve is in use. The throttle prevents that only for a
  // majority, and a replica in the same process can take more.
  bool is_memory_short() const { return is_memory_short_; }

 private:
  void publish_sample(const ResourceSample& sample, Epoch epoch);

  const ServerContext& context_;
  const EpochHistory& history_;
  ProgressTable& progress_;
  ResourceSampler sampler_;
  bool is_memory_short_ = false;
};

}  // namespace epochgraph
