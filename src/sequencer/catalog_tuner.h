// The catalog changes that a leader makes by itself from replicas' statistics: it splits hubs, and
// promotes and demotes indexes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rpc/log_messages.h"
#include "sequencer/indexes/index_selector.h"
#include "sequencer/settings.h"

namespace epochgraph {

// True if the record sequence `records` deletes a split node of `catalog`.
bool deletes_split_node(const Catalog& catalog, std::string_view records);

class CatalogTuner {
 public:
  // `settings` outlives the tuner.
  explicit CatalogTuner(const SequencerSettings& settings) : settings_(settings) {}

  void record_statistics(const ReplicaStatistics& statistics);
  // What every storage server has for fragments. At 0, a split that is not ready is abandoned.
  void set_spare_memory(std::uint64_t byte_count) { spare_memory_bytes_ = byte_count; }
  // Returns the catalog for `epoch` if it should differ from `current`. A majority of every
  // partition has prepared the split nodes up to `prepared_epoch`.
  std::optional<Catalog> propose_catalog(const Catalog& current, Epoch epoch, Epoch prepared_epoch,
                                         MonotonicTime now);
  // Returns `current` without the split nodes that the record sequence `records` deletes, if there
  // are any. It must become the catalog of the epoch of `records`.
  std::optional<Catalog> remove_deleted_splits(const Catalog& current, std::string_view records);
  IndexSelector& get_index_selector() { return index_selector_; }

 private:
  std::optional<Catalog> prepare_splits(const Catalog& current, Epoch epoch);

  const SequencerSettings& settings_;
  std::vector<NodeKey> hub_candidates_;
  std::uint64_t spare_memory_bytes_ = kUnlimitedLogBytes;
  // The spare memory at each prepare. A split that was abandoned needs twice as much.
  std::map<NodeKey, std::uint64_t> attempted_spare_bytes_;
  IndexSelector index_selector_;
};

}  // namespace epochgraph
