// Brings the existing values of Catalog::promoted_property into the log, one page at a time.
//
// From the promotion on, the servers' copies receive every change of the property. A page is read
// at an earlier epoch than the one that logs it, so the nodes that changed in between are removed
// from it. Every logged value is therefore current, and a new leader can simply start again.
// Ownership: `context` outlives it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "rpc/index_messages.h"
#include "rpc/server_context.h"
#include "sequencer/log/epoch_entry.h"

namespace epochgraph {

class IndexBackfill {
 public:
  using AdmissionCheck = absl::FunctionRef<bool(std::string_view records)>;

  explicit IndexBackfill(const ServerContext& context) : context_(context) {}

  void handle_page(IndexPage page);
  // Call for each entry of the term from some point on, with the entry's catalog. If `may_grow`, it
  // may add a batch, whose records stay valid until the next call. A page that fails
  // `admit_records` is read again later.
  void extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow,
                    AdmissionCheck admit_records);
  // True if the entries so far hold all values of the promoted property.
  bool is_complete(const Catalog& catalog) const;

 private:
  struct Progress {
    ReplicatedProperty property;
    Epoch min_epoch;  // Of the pending request. `changed_nodes` is complete after it.
    absl::flat_hash_map<NodeKey, Epoch> changed_nodes;
    PartitionId partition;
    std::string cursor;
    std::size_t replica_index = 0;
    std::uint64_t request_id = 0;
    std::optional<MonotonicTime> request_time;  // Present while a request is pending.
    Duration timeout{};
    std::optional<IndexPage> page;
  };

  void record_changes(const EpochEntry& entry, const Catalog& catalog);
  // Moves the unchanged nodes of the received page to `records_`, or discards the page.
  void consume_page(const Catalog& catalog, AdmissionCheck admit_records);
  void request_page(const Catalog& catalog, Epoch closed_epoch);

  const ServerContext& context_;
  std::optional<Progress> progress_;
  std::string records_;
};

}  // namespace epochgraph
