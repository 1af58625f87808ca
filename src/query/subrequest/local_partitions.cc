#include "query/subrequest/local_partitions.h"

#include "graph/partition.h"

namespace epochgraph {

void LocalPartitions::start(const FragmentTarget& target, std::uint32_t partition_count) {
  target_ = target;
  ++generation_;
  entries_.resize(partition_count);
}

LocalPartitions::Entry LocalPartitions::open_snapshot(PartitionId id) const {
  const Partition* partition = provider_.find_partition(id, target_.epoch);
  if (partition == nullptr) return {generation_};

  GRAPH_CHECK(partition->get_id() == id, "got partition {} instead of {}", partition->get_id(), id);
  const ReadLatchScope latch_scope;
  partition->get_latch().hold_shared();
  const Result<Snapshot> snapshot = partition->get_snapshot(target_.epoch);
  if (!snapshot) return {generation_};
  return {generation_, *snapshot, &partition->get_latch()};
}

}  // namespace epochgraph
