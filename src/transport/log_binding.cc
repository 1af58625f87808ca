#include "transport/log_binding.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "rpc/gateway_messages.h"
#include "rpc/status_messages.h"

namespace epochgraph {
namespace {

// Raft's messages, and PeerUpdate, whose clocks a leader needs for its first entry.
constexpr MessageType kFirstConsensusType = MessageType::kRaftVoteRequest;
constexpr MessageType kLastConsensusType = MessageType::kPeerUpdate;

bool are_in_conflict(const LogClaim& first, const LogClaim& second) {
  if (first.log_id && second.log_id) return first.log_id != second.log_id;
  if (first.log_id) return first.log_id->is_from_first_entry && second.has_unidentified_data;
  return second.log_id && second.log_id->is_from_first_entry && first.has_unidentified_data;
}

}  // namespace

bool allows_message(PeerAccess access, MessageType type) {
  if (access != PeerAccess::kConsensusOnly) return access == PeerAccess::kAll;
  return (type >= kFirstConsensusType && type <= kLastConsensusType) ||
         type == ClusterStatusReply::kType || type == ServerReport::kType;
}

LogClaim LogBinding::get_claim() const {
  const std::lock_guard lock(mutex_);
  LogClaim claim = claim_;
  claim.is_unformatted_sequencer = is_empty() && is_awaiting_first_entry_ == false;
  return claim;
}

Status LogBinding::bind_log(const LogId& id) {
  const std::lock_guard lock(mutex_);
  if (!claim_.log_id) adopt_id(id);
  if (claim_.log_id == id) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the log has the id {:016x}, but the data directory belongs to the log {:016x}",
                    id.value, claim_.log_id->value);
}

void LogBinding::record_cluster_version(ClusterVersion version) {
  const std::lock_guard lock(mutex_);
  if (version < kFourthClusterVersion || std::exchange(has_fourth_version_, true)) return;
  if (claim_.log_id) handlers_.store_id_copy(*claim_.log_id);
}

void LogBinding::join_unidentified_log(ClusterVersion version) {
  const std::lock_guard lock(mutex_);
  if (is_empty()) adopt_unidentified_state();
  const bool is_first_version = version == kFirstClusterVersion;
  if (is_first_version) exclude_first_release();
  if (std::exchange(claim_.has_first_cluster_version, is_first_version) != is_first_version)
    ++generation_;
}

void LogBinding::set_awaiting_first_entry(bool is_awaiting) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_awaiting_first_entry_, is_awaiting) != is_awaiting) ++generation_;
}

PeerAccess LogBinding::check_peer(ServerId peer, const LogClaim& claim) {
  const std::lock_guard lock(mutex_);
  if (are_in_conflict(claim_, claim)) {
    const bool is_new = claim.log_id && std::ranges::count(sequencers_, peer) != 0 &&
                        foreign_sequencers_.insert(peer).second;
    if (is_new && foreign_sequencers_.size() == sequencers_.size() / 2 + 1) {
      handlers_.handle_foreign_cluster(fmt::format(
          "the cluster was created again: {} of {} sequencers have another log ({:016x}) than "
          "this node{}",
          foreign_sequencers_.size(), sequencers_.size(), claim.log_id->value,
          claim_.log_id ? ""
                        : ", unless this node has lost the id in its files log-id and identity"));
    }
    return PeerAccess::kRefused;
  }
  foreign_sequencers_.erase(peer);
  if (!claim.is_unformatted_sequencer) {
    unformatted_sequencers_.erase(peer);
  } else if (is_empty() && std::ranges::count(sequencers_, peer) != 0 &&
             unformatted_sequencers_.insert(peer).second) {
    ++generation_;
  }
  // A majority of the sequencers are no survivors, although they may need this server's vote before
  // they can commit.
  const bool may_be_survivor = is_empty() && (claim.log_id || claim.has_unidentified_data) &&
                               !claim.has_committed && !record_sequencer_log(peer, claim.log_id);
  if (may_be_survivor)
    return is_awaiting_first_entry_ == true ? PeerAccess::kNone : PeerAccess::kConsensusOnly;
  if (claim.has_first_cluster_version) exclude_first_release();
  if (is_empty() && claim.has_unidentified_data) adopt_unidentified_state();
  if (claim_.log_id || !claim.log_id) return PeerAccess::kAll;
  if (claim.has_committed) adopt_id(*claim.log_id);
  // During an upgrade the peers have the id a moment earlier.
  return claim_.log_id || claim_.has_unidentified_data ? PeerAccess::kAll
                                                       : PeerAccess::kConsensusOnly;
}

bool LogBinding::record_sequencer_log(ServerId peer, const std::optional<LogId>& id) {
  std::set<ServerId>& holders = log_holders_[id ? std::optional(id->value) : std::nullopt];
  // A formatted sequencer is about to begin a log, so it makes no such allowance.
  const std::size_t excluded_count =
      is_awaiting_first_entry_ == true ? 0 : unformatted_sequencers_.size();
  const std::size_t majority = (sequencers_.size() - excluded_count) / 2 + 1;
  if (std::ranges::count(sequencers_, peer) != 0 && holders.insert(peer).second) {
    if (holders.size() == majority) ++generation_;
    if (!id && holders.size() < majority) {
      spdlog::info(
          "{} of the {} configured sequencers have shown a log without an id, and this node joins "
          "once {} have; start any that are not added yet",
          holders.size(), sequencers_.size(), majority);
    }
  }
  return holders.size() >= majority;
}

void LogBinding::adopt_unidentified_state() {
  handlers_.store_unidentified_state();
  claim_.has_unidentified_data = true;
  ++generation_;
}

void LogBinding::exclude_first_release() {
  if (!std::exchange(has_excluded_first_release_, true)) handlers_.exclude_first_release();
}

void LogBinding::adopt_id(const LogId& id) {
  handlers_.store_id(id);
  if (has_fourth_version_) handlers_.store_id_copy(id);
  claim_.log_id = id;
  claim_.has_unidentified_data = false;
  claim_.has_first_cluster_version = false;
  ++generation_;
}

}  // namespace epochgraph
