// One leader's run of the merge of Catalog::merging_node: it requests the pages that its HubCopier
// needs, and adds them to the log at a limited rate. The next leader cannot continue it.
// Ownership: `context` outlives it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>

#include "model/hub_copier.h"
#include "rpc/hub_messages.h"
#include "rpc/server_context.h"
#include "sequencer/log/epoch_entry.h"

namespace epochgraph {

class HubMerge {
 public:
  // Charges a record sequence to the throttle, or returns false if there is no room for it.
  using AdmissionCheck = absl::FunctionRef<bool(std::string_view)>;

  // `catalog` is the first one of the merge.
  HubMerge(const ServerContext& context, const Catalog& catalog);

  const NodeKey& get_hub() const { return copier_.get_hub(); }
  void handle_page(EdgePageReply reply);
  // Call for every entry of the merge, with the entry's catalog. If `may_grow`, it may add a batch,
  // whose records stay valid until the next call.
  void extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow,
                    AdmissionCheck admit_records);
  // True if the entries so far give the hub's owner every edge.
  bool is_complete() const { return copier_.is_complete(); }
  // True if the merge has stalled, or needs too much memory.
  bool has_failed() const;

 private:
  struct Request {
    std::uint64_t id = 0;
    Epoch min_epoch;
    MonotonicTime deadline;
    int attempt_count = 0;
    std::optional<EdgePage> page;
  };

  void consume_pages(const Catalog& catalog, TimestampMs timestamp, MonotonicTime now,
                     AdmissionCheck admit_records);
  void request_pages(const Catalog& catalog, Epoch closed_epoch, MonotonicTime now);

  const ServerContext& context_;
  HubCopier copier_;
  const Epoch first_epoch_;
  std::map<PartitionId, Request> requests_;
  std::vector<std::size_t> replica_indexes_;  // Of the replica that is asked, by PartitionId.
  std::string copies_;
  MonotonicTime next_copy_time_;
  MonotonicTime last_progress_time_;
};

}  // namespace epochgraph
