// Keeps the stored query sets valid: it checks each new set, and each change of the schema.
// Threads: the main loop's; queries are compiled on a worker thread.
#pragma once

#include <string>

#include "gateway/gateway.h"
#include "gateway/scorer/query_set.h"

namespace epochgraph {

using EpochCallback = absl::AnyInvocable<void(Result<Epoch>)>;

// Creates or replaces the set `name`, or fails with the error of its first invalid query.
void put_query_set(Gateway& gateway, std::string name, QuerySet set, Duration timeout,
                   EpochCallback callback);

// As Gateway::put_schema, but fails with kInvalidSchema if a stored query would become invalid.
void put_schema_keeping_query_sets(Gateway& gateway, ExtendSchema command, Duration timeout,
                                   EpochCallback callback);

}  // namespace epochgraph
