// Keeps the stored query sets valid: it checks each new set, and each change of the schema.
// Threads: the main loop's; queries are compiled on a worker thread.
#pragma once

#include <string>

#include "gateway/commands/client_command.h"
#include "gateway/gateway.h"
#include "gateway/scorer/query_set.h"

namespace epochgraph {

// A replacement that fails with this field has changed nothing, and can be repeated.
inline constexpr const char* kBuildingAggregatesErrorField = "building_aggregates";

// Creates or replaces the set `name`, or fails with the error of its first invalid query.
void put_query_set(Gateway& gateway, std::string name, QuerySet set, const ClientCommand& client,
                   EpochCallback callback);
void delete_query_set(Gateway& gateway, const std::string& name, const ClientCommand& client,
                      EpochCallback callback);

// Fails with kInvalidSchema if, under `changed`, a query of `table` would be invalid, would lose a
// property that it may read, would read one that is always null, or would have a pattern that never
// matches. Whatever already holds under `current` prevents no change. Threads: any.
Status check_sets_stay_valid(const QuerySetTable& table, const CatalogPtr& current,
                             const CatalogPtr& changed, const QuerySettings& settings);

}  // namespace epochgraph
