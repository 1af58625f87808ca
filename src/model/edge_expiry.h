// When an edge expires, and when a schema change would bring it back.
#pragma once

#include "model/record.h"
#include "model/schema.h"

namespace epochgraph {

// True if `record` gives an edge a time at which its ttl has ended by `read_time`.
inline bool is_expired_edge(const Record& record, const Schema& schema, TimestampMs read_time) {
  if (!record.is_edge_operation()) return false;
  const std::optional<TtlDefinition>& ttl = schema.get_edge_type(record.edge_type).ttl;
  const Scalar* time = ttl ? find_update(record.properties, ttl->property) : nullptr;
  return time != nullptr && !time->is_null() && time->bits <= read_time - ttl->duration_ms;
}

// True if an edge that has expired under `before` may be live under `after`.
inline bool may_extend_lifetimes(const EdgeTypeDefinition& before,
                                 const EdgeTypeDefinition& after) {
  return before.ttl && !after.is_dropped &&
         (!after.ttl || after.ttl->property != before.ttl->property ||
          after.ttl->duration_ms > before.ttl->duration_ms);
}

}  // namespace epochgraph
