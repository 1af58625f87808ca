// How SequencerMember passes the identities of the log and of the members to Raft and the network.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "rpc/version_messages.h"
#include "sequencer/sequencer_member.h"

namespace epochgraph {
namespace {

constexpr Duration kClaimInterval = 1s;
// A running member reconnects and sends a PeerUpdate within this time.
constexpr Duration kPeerDiscoveryTime = 1s;

}  // namespace

void SequencerMember::update_known_members() {
  std::vector<ServerId> members = context_.initial_catalog->topology.get_sequencers();
  for (const ServerId peer : peers_.list_running_peers()) {
    if (std::ranges::count(members, peer) == 0) members.push_back(peer);
  }
  raft_.set_configured_members(std::move(members));
}

void SequencerMember::configure_group() {
  update_known_members();
  // The configuration file may be as old as the disk.
  if (raft_.is_recovering() && raft_.has_small_group() && !raft_.is_awaiting_first_entry())
    raft_.delay_campaigns(context_.loop.get_time() + kPeerDiscoveryTime);
  if (const std::vector<ServerId> required = raft_.list_required_non_voters();
      raft_.is_recovering() && !required.empty()) {
    spdlog::warn(
        "the configuration lists the sequencers with the numbers {}, which do not vote in this "
        "member's log; an election waits for them, because this disk may be old",
        fmt::join(required, ", "));
  }
  adopt_identity_records();
  known_commit_index_ = raft_.get_commit_index();
  update_log_binding(context_.loop.get_time());
}

void SequencerMember::present_ancestry() {
  const Catalog& catalog = history_.get_catalog();
  // The catalog of epoch 0 is the configuration file's, which does not know the cluster's version.
  if (catalog.version == Epoch() || catalog.cluster_version < kFifthClusterVersion) return;
  driver_.enable_unrecorded_nonces();
  const std::optional<raft::StartAncestry> ancestry = raft_.get_ancestry();
  if (!ancestry) return;
  raft_.record_ancestry(context_.server_id, *ancestry);
  peers_.set_ancestry(ancestry);
}

void SequencerMember::adopt_identity_records() {
  if (raft_.set_recorded_nonces(read_nonce_history(history_.get_state()))) {
    spdlog::error(
        "another process has rejoined as this sequencer, so this one must rejoin again; if both "
        "still run, stop one of them");
    update_leader();
  }
  report_applied_index();
  const std::optional<LogId> id = read_log_id(history_.get_state());
  if (binding_ == nullptr || !id) return;
  if (const Status status = binding_->bind_log(*id); !status) {
    context_.loop.stop_with_failure("sequencer: " + status.get_error().message);
  }
}

void SequencerMember::report_applied_index() {
  if (context_.log_binding != nullptr && history_.get_catalog().version != Epoch())
    context_.log_binding->record_cluster_version(history_.get_catalog().cluster_version);
  raft_.set_applied_index(history_.get_last_index(),
                          history_.get_catalog().cluster_version >= kThirdClusterVersion);
}

bool SequencerMember::may_receive_foreign_epochs() const {
  if (binding_ == nullptr || history_.get_last_epoch() != Epoch()) return false;
  const LogClaim claim = binding_->get_claim();
  return !claim.log_id && !claim.has_unidentified_data;
}

void SequencerMember::update_log_binding(MonotonicTime now) {
  if (binding_ == nullptr) return;
  if (std::exchange(known_commit_index_, raft_.get_commit_index()) < raft_.get_commit_index()) {
    binding_->record_commit();
  }
  // An earlier entry may have a version that a later one has raised.
  if (const ClusterVersion version = history_.get_catalog().cluster_version;
      version < kThirdClusterVersion && history_.get_last_index() == raft_.get_commit_index() &&
      raft_.get_leader() &&
      raft_.get_log().get_term(raft_.get_commit_index()) == raft_.get_term()) {
    binding_->join_unidentified_log(version);
  }
  binding_->set_awaiting_first_entry(raft_.is_awaiting_first_entry());
  if (!raft_.is_leader() || now < next_claim_time_) return;
  next_claim_time_ = now + kClaimInterval;
  // Any message carries the log's id. A server with an empty directory, whose configuration lists
  // none of today's sequencers, needs it before it accepts their addresses from a gateway.
  for (const ServerDescriptor& server : history_.get_catalog().topology.servers) {
    if (!server.is_sequencer) context_.messenger.send_message(server.id, VersionRequest{});
  }
}

}  // namespace epochgraph
