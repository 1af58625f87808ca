// Whether the nodes have memory for one more catalog in the open epoch. Requires a ready leader.
#pragma once

#include "sequencer/leader/leader_dependencies.h"
#include "sequencer/leader/log_tail.h"

namespace epochgraph {

class CatalogMemoryChecker : private LeaderDependencies {
 public:
  // `tail` outlives this object.
  CatalogMemoryChecker(const LeaderDependencies& dependencies, const LogTail& tail)
      : LeaderDependencies(dependencies), tail_(tail) {}

  // kThrottled if `catalog` and those of the retained epochs would take too much of a node's
  // memory.
  Status check_catalog_memory(const Catalog& catalog, bool excludes_reserve = false) const;
  // kThrottled if the empty structures that each replica keeps for what `catalog` adds to the open
  // schema would take too much of a node's memory.
  Status check_replica_schema_memory(const Catalog& catalog) const;
  // For the catalog of a move or of a split node's delete.
  Status check_spare_catalog_memory() const;
  // Fails if `records` would end a split, and the catalog of that change does not fit.
  Status check_split_deletes(std::string_view records, bool is_growth_throttled) const;
  // kThrottled if a gateway, which keeps the name and position of every stream, has no room for
  // another. The throttle covers the other roles.
  Status check_new_stream_memory() const;

 private:
  const LogTail& tail_;
};

}  // namespace epochgraph
