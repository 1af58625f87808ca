// The reads of Snapshot that export suppression deadlines.
#include <algorithm>

#include "graph/snapshot.h"
#include "graph/store.h"
#include "model/suppression.h"

namespace epochgraph {

using namespace graph_internal;

static_assert(Snapshot::kSuppressionShardCount == ReplicatedColumn::kShardCount);

PartitionId Snapshot::get_partition_id() const { return store_->id; }

std::vector<Suppression> Snapshot::read_suppressions(LabelId label, std::size_t shard_index) const {
  const ReplicatedStore& replicated = *store_->replicated.get_store();
  if (std::ranges::count(replicated.list_suppressed_labels(), label) == 0) return {};
  std::vector<ReplicatedColumn::Entry> entries;
  replicated.read_shard({label, kSuppressionProperty}, shard_index, state_->epoch,
                        /*verifies_lookups=*/false, entries);
  std::vector<Suppression> suppressions;
  const SuppressionTime time{state_->timestamp, state_->catalog->confirmed_gap_ms};
  // A restored cluster starts at its clocks' time, which has the effect of a confirmation.
  const SuppressionTime restored_time{time.timestamp,
                                      time.confirmed_gap_ms + state_->catalog->pending_gap_ms};
  for (const auto& [key, deadline] : entries) {
    if (time.precedes_deadline(deadline.bits))
      suppressions.push_back({restored_time.resolve_deadline(deadline.bits), key});
  }
  return suppressions;
}

bool Snapshot::is_suppressed(const NodeKey& key, const SuppressionTime& time) const {
  return store_->replicated.get_store()->is_suppressed(key, state_->epoch, time);
}

}  // namespace epochgraph
