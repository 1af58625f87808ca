// Query sets: named lists of queries in the replicated metadata, under kQuerySetPrefix.
// Threads: a set and a table are immutable, and shared by all loops.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpc/gateway_messages.h"

namespace epochgraph {

// Stored, as part of a QuerySet.
struct SavedQuery {
  std::string name;  // May be empty.
  std::string text;
  std::optional<std::uint64_t> timeout_ms;
};

// Stored, after a format version.
struct QuerySet {
  std::vector<SavedQuery> queries;
};
using QuerySetPtr = std::shared_ptr<const QuerySet>;

struct QuerySetTable {
  std::map<std::string, QuerySetPtr, std::less<>> sets;
};
using QuerySetTablePtr = std::shared_ptr<const QuerySetTable>;

// Removes the set if `set` is null.
MetadataUpdate make_query_set_update(std::string_view name, const QuerySet* set);
// Returns `table` itself unless one of `updates` concerns a query set. Null is an empty table.
QuerySetTablePtr apply_query_set_updates(QuerySetTablePtr table,
                                         const std::vector<MetadataUpdate>& updates);
// Returns null if `table` has no such set.
QuerySetPtr find_query_set(const QuerySetTablePtr& table, std::string_view name);
Error make_unknown_query_set_error(std::string_view name);

}  // namespace epochgraph
