#include "query/subrequest/local_partitions.h"

#include "graph/partition.h"

namespace epochgraph {

void LocalPartitions::start(const FragmentTarget& target, std::uint32_t partition_count) {
  target_ = target;
  ++generation_;
  entries_.resize(partition_count);
}

std::optional<Snapshot> LocalPartitions::open_snapshot(PartitionId id) const {
  const Partition* partition = provider_.find_partition(id, target_.epoch);
  if (partition == nullptr) return std::nullopt;

  GRAPH_CHECK(partition->get_id() == id, "got partition {} instead of {}", partition->get_id(), id);
  const Result<Snapshot> snapshot = partition->get_snapshot(target_.epoch);
  return snapshot ? std::optional(*snapshot) : std::nullopt;
}

}  // namespace epochgraph
