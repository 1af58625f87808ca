// The catalog changes that a leader makes by itself from replicas' statistics: it splits and merges
// hubs, and promotes and demotes indexes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rpc/log_messages.h"
#include "sequencer/hubs/delete_history.h"
#include "sequencer/hubs/hub_merge.h"
#include "sequencer/hubs/merge_selector.h"
#include "sequencer/indexes/index_selector.h"
#include "sequencer/settings.h"

namespace epochgraph {

// True if the record sequence `records` deletes a split node of `catalog`.
bool deletes_split_node(const Catalog& catalog, std::string_view records);

class CatalogTuner {
 public:
  // `context` and `settings` outlive the tuner.
  CatalogTuner(const ServerContext& context, const SequencerSettings& settings)
      : context_(context), settings_(settings) {}

  void record_statistics(const ReplicaStatistics& statistics);
  void record_statistics(const HubStatistics& statistics, const Catalog& catalog);
  void handle_page(EdgePageReply reply) {
    if (merge_) merge_->handle_page(std::move(reply));
  }
  // What every storage server has for fragments. At 0, unfinished splits and merges are abandoned.
  void set_spare_memory(std::uint64_t byte_count) { spare_memory_bytes_ = byte_count; }

  // The leader calls the next four in this order, and may omit only propose_catalog in an epoch.
  void begin_epoch(Epoch epoch) { deletes_.begin_epoch(epoch); }
  // Returns `current` without the split nodes that the record sequence `records` deletes, if there
  // are any. It must become the catalog of the epoch of `records`.
  std::optional<Catalog> remove_deleted_splits(const Catalog& current, std::string_view records);
  // Returns the catalog for `epoch` if it should differ from `current`; the caller must log it. A
  // majority of every partition has prepared the split nodes up to `prepared_epoch`.
  std::optional<Catalog> propose_catalog(const Catalog& current, Epoch epoch, Epoch prepared_epoch,
                                         MonotonicTime now);
  // As HubMerge::extend_entry.
  void extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow,
                    HubMerge::AdmissionCheck admit_records);

  IndexSelector& get_index_selector() { return index_selector_; }

 private:
  std::optional<Catalog> advance_splits(const Catalog& current, Epoch epoch, Epoch prepared_epoch);
  std::optional<Catalog> begin_merge(const Catalog& current, Epoch epoch, MonotonicTime now);
  std::optional<Catalog> end_merge(const Catalog& current, Epoch epoch) const;

  const ServerContext& context_;
  const SequencerSettings& settings_;
  std::vector<SplitCandidate> split_candidates_;
  DeleteHistory deletes_;
  MergeSelector merge_selector_;
  std::optional<HubMerge> merge_;
  std::uint64_t spare_memory_bytes_ = kUnlimitedLogBytes;
  // The spare memory at each prepare. A split that was abandoned needs twice as much.
  std::map<NodeKey, std::uint64_t> attempted_spare_bytes_;
  IndexSelector index_selector_;
};

}  // namespace epochgraph
