#include "query/subrequest/local_partitions.h"

#include "graph/partition.h"

namespace epochgraph {

void LocalPartitions::start(const FragmentTarget& target, std::uint32_t partition_count) {
  target_ = target;
  ++generation_;
  entries_.resize(partition_count);
}

LocalPartitions::Entry LocalPartitions::create_entry(PartitionId id) const {
  const Partition* partition = provider_.find_partition(id, target_.epoch);
  if (partition == nullptr) return {generation_};

  GRAPH_CHECK(partition->get_id() == id, "got partition {} instead of {}", partition->get_id(), id);
  return {generation_, partition, &partition->get_latch()};
}

void LocalPartitions::open_snapshot(Entry& entry) const {
  const Result<Snapshot> snapshot = entry.partition->get_snapshot(target_.epoch);
  if (!snapshot) {
    throw_error(ErrorCode::kUnavailable, "this replica of partition {} does not have epoch {}",
                entry.partition->get_id(), target_.epoch);
  }
  entry.snapshot = *snapshot;
}

}  // namespace epochgraph
