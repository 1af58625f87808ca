// The entries of the replicated metadata that identify the log and its members' processes. They
// exist from cluster version 3 on.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "io/event_loop.h"
#include "raft/member.h"
#include "sequencer/log/replicated_state.h"
#include "transport/log_binding.h"

namespace epochgraph {

bool is_identity_update(const MetadataUpdate& update);
bool has_identity_update(const std::vector<MetadataUpdate>& updates);
std::optional<LogId> read_log_id(const ReplicatedState& state);
raft::NonceHistory read_nonce_history(const ReplicatedState& state);
// Adds the record in `update`, if it is one, to `history`.
void apply_nonce_update(const MetadataUpdate& update, raft::NonceHistory& history);

// The key exists, with an empty value, once the server has been removed.
std::string make_removed_server_key(ServerId server);

// The configuration file has the current failure domain and address of each server that it lists.
// If its sequencers are in three sites or more, each site counts as one domain.
raft::FailureDomains number_failure_domains(const Topology& configured, const Topology& logged);

// Makes the records of one leader's term.
class IdentityRecorder {
 public:
  // For the log's first entry, which holds `catalog`.
  void append_first_updates(const Catalog& catalog, EventLoop& loop,
                            std::vector<MetadataUpdate>& updates);
  // Appends what is neither in `state`, which includes all earlier terms, nor already appended.
  void append_updates(const ReplicatedState& state, const raft::Replicator& replicator,
                      EventLoop& loop, std::vector<MetadataUpdate>& updates);

 private:
  bool has_log_id_ = false;
  std::optional<raft::NonceHistory> nonces_;  // Including the uncommitted ones.
};

}  // namespace epochgraph
