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

 private:
  void publish_sample(const ResourceSample& sample, Epoch epoch);

  const ServerContext& context_;
  const EpochHistory& history_;
  ProgressTable& progress_;
  ResourceSampler sampler_;
};

}  // namespace epochgraph
