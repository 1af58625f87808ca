// The private parts of a Partition.
#pragma once

#include "graph/apply/applier.h"
#include "graph/maintenance/builder.h"
#include "graph/maintenance/compactor.h"
#include "graph/maintenance/index_verifier.h"
#include "graph/maintenance/schema_purger.h"
#include "graph/maintenance/sweeper.h"
#include "graph/partition.h"
#include "graph/store.h"

namespace epochgraph {

struct Partition::Components {
  Components(PartitionId id, const graph_internal::EpochState& first_epoch)
      : store(id, first_epoch) {}

  graph_internal::Store store;
  graph_internal::Applier applier{store};
  graph_internal::Builder builder{store};
  graph_internal::Compactor compactor{store};
  graph_internal::SchemaPurger schema_purger{store};
  graph_internal::Sweeper sweeper{store};
  graph_internal::IndexVerifier verifier{store};
  graph_internal::FragmentLoadSampler load_sampler;
};

}  // namespace epochgraph
