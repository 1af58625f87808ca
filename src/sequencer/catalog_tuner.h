// The catalog changes that a leader makes by itself from replicas' statistics: it splits and merges
// hubs, and promotes and demotes indexes.
#pragma once

#include <optional>
#include <vector>

#include "rpc/log_messages.h"
#include "sequencer/hubs/hub_merge.h"
#include "sequencer/hubs/merge_selector.h"
#include "sequencer/indexes/index_selector.h"
#include "sequencer/settings.h"

namespace epochgraph {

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
  // Returns the catalog for `epoch` if it should differ from `current`; the caller must log it. A
  // majority of every partition has prepared the split nodes up to `prepared_epoch`.
  std::optional<Catalog> propose_catalog(const Catalog& current, Epoch epoch, Epoch prepared_epoch,
                                         MonotonicTime now);
  // As HubMerge::extend_entry. Call for every entry from the first propose_catalog on.
  void extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow);

 private:
  std::optional<Catalog> advance_splits(const Catalog& current, Epoch epoch, Epoch prepared_epoch);
  std::optional<Catalog> begin_merge(const Catalog& current, Epoch epoch, MonotonicTime now);
  std::optional<Catalog> end_merge(const Catalog& current, Epoch epoch) const;

  const ServerContext& context_;
  const SequencerSettings& settings_;
  std::vector<NodeKey> hub_candidates_;
  MergeSelector merge_selector_;
  std::optional<HubMerge> merge_;
  IndexSelector index_selector_;
};

}  // namespace epochgraph
