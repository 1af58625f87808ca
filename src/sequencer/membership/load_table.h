// The replica count of each server as it will be after the running moves, and the servers to which
// a replica may move.
// Ownership: `topology` outlives the table.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "model/catalog.h"

namespace epochgraph {

class LoadTable {
 public:
  explicit LoadTable(const Topology& topology);

  int get_replica_count(ServerId server) const;
  int get_max_replica_count() const;
  // A spare is a server below this count, which is the fullest server's unless a rebuild has
  // overloaded some servers.
  int compute_spare_limit() const;
  void record_move(ServerId source, ServerId target);

  // The least loaded server that can replace `source` without sharing a failure domain or a site
  // with more of the partition's replicas than `source` does.
  std::optional<ServerId> choose_target(const PartitionPlacement& placement, ServerId source,
                                        absl::FunctionRef<bool(ServerId)> is_available) const;
  // The replicas other than `source` whose `location`, a site or a failure domain, is that of
  // `server`.
  std::ptrdiff_t count_location_neighbors(const PartitionPlacement& placement, ServerId source,
                                          ServerId server,
                                          std::string ServerDescriptor::* location) const;

 private:
  const Topology& topology_;
  std::map<ServerId, int> replica_counts_;
};

}  // namespace epochgraph
