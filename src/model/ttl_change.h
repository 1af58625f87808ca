// The effect of a schema change on edges that have expired.
#pragma once

#include "model/schema.h"

namespace epochgraph {

// True if an edge that has expired under `before` may be live under `after`.
inline bool may_extend_lifetimes(const EdgeTypeDefinition& before,
                                 const EdgeTypeDefinition& after) {
  return before.ttl && !after.is_dropped &&
         (!after.ttl || after.ttl->property != before.ttl->property ||
          after.ttl->duration_ms > before.ttl->duration_ms);
}

}  // namespace epochgraph
