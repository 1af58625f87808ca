// What a member's driver knows about the group from the configuration and the state machine.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "raft/log.h"
#include "raft/messages.h"
#include "raft/quorum.h"
#include "raft/restart_record.h"

namespace epochgraph::raft {

// The nonces that the log has recorded for each member, the oldest first. No vector is empty.
using NonceHistory = std::map<ServerId, std::vector<std::uint64_t>>;

// A process stays superseded for this many later lineages.
inline constexpr std::size_t kMaxNonceCount = 4096;

// Adds `nonce` to a member's history. Only the latest nonce of a lineage is needed.
inline void append_nonce(std::vector<std::uint64_t>& nonces, std::uint64_t nonce) {
  // The leader may still see a delayed message of a recent start, which must stay recorded.
  constexpr std::size_t kMinKeptCount = 16;
  nonces.push_back(nonce);
  if (nonces.size() > kMinKeptCount) {
    const auto older = nonces.end() - kMinKeptCount - 1;
    if (get_lineage(*older) == get_lineage(older[1])) nonces.erase(older);
  }
  if (nonces.size() > kMaxNonceCount) nonces.erase(nonces.begin());
}

struct MemberTable {
  bool is_recorded(const Incarnation& incarnation) const {
    const auto found = nonces.find(incarnation.member);
    return found != nonces.end() && (found->second.back() == incarnation.nonce ||
                                     std::ranges::count(found->second, incarnation.nonce) != 0);
  }
  // True if the log has recorded a start of the member that this one does not continue. Both
  // processes may still run.
  bool is_superseded(const Incarnation& incarnation) const {
    return is_superseded_in(nonces, incarnation);
  }
  // Also counts the records that may be committed without this member's knowledge.
  bool may_be_superseded(const Incarnation& incarnation) const {
    return is_superseded(incarnation) || is_superseded_in(unapplied_nonces, incarnation);
  }
  bool is_superseded_in(const NonceHistory& history, const Incarnation& incarnation) const {
    const auto found = history.find(incarnation.member);
    if (found == history.end() || found->second.back() == incarnation.nonce) return false;
    const std::uint64_t lineage = get_lineage(incarnation.nonce);
    if (const std::uint64_t latest = found->second.back(); get_lineage(latest) == lineage) {
      if (get_restart_count(latest) < get_restart_count(incarnation.nonce)) return false;
      return !is_predecessor(latest, incarnation) ||
             std::ranges::count(found->second, incarnation.nonce) != 0;
    }
    return std::ranges::count(found->second, lineage, get_lineage) != 0;
  }
  bool is_predecessor(std::uint64_t nonce, const Incarnation& incarnation) const {
    const auto found = ancestries.find(incarnation.member);
    return found != ancestries.end() && found->second.nonce == incarnation.nonce &&
           std::ranges::count(found->second.predecessors, nonce) != 0;
  }

  const FailureDomains& get_quorum_domains() const {
    static const FailureDomains kNoDomains;
    return ignores_failure_domains ? kNoDomains : failure_domains;
  }

  bool is_voter_change_committed(const Log& log, LogIndex commit_index) const {
    return std::max(commit_index, proven_commit_index) >= log.get_last_voter_change();
  }
  // The voters before the last change, if they were six and the change may be uncommitted.
  // Otherwise empty.
  std::span<const ServerId> get_previous_voters(const Log& log, LogIndex commit_index) const {
    // The first entry only repeats the initial voters.
    if (is_voter_change_committed(log, std::max<LogIndex>(commit_index, 1))) return {};
    const std::vector<ServerId>& voters = log.get_voters(log.get_last_voter_change() - 1);
    if (voters.size() != kPairedVoterCount) return {};
    return voters;
  }
  // The complete rule (journal/design/six-voters.md). Five of six may share only one domain with a
  // quorum of the voters before or after a change. So they count only once the change to six is
  // committed, and a change from six needs a majority of the six until it is committed.
  template <typename GetSupport>
  bool has_quorum(const Log& log, LogIndex commit_index, GetSupport get_support) const {
    const std::span<const ServerId> previous_voters = get_previous_voters(log, commit_index);
    if (!previous_voters.empty() &&
        2 * count_supporters(previous_voters, get_support) <= previous_voters.size()) {
      return false;
    }
    return raft::has_quorum(log.get_voters(), get_quorum_domains(), get_support) ||
           (allows_five_of_six && is_voter_change_committed(log, commit_index) &&
            has_five_of_six(log.get_voters(), get_quorum_domains(), get_support));
  }

  // False while a member may run a release that does not count the previous voters.
  bool allows_five_of_six = false;
  // The log's own entries show that it is committed up to here. A reboot resets the commit index.
  LogIndex proven_commit_index = 0;

  FailureDomains failure_domains;
  // Part of the operator's override, until a voter on another host is back.
  bool ignores_failure_domains = false;
  // The members in the configuration file, which an old log may not name yet.
  std::vector<ServerId> configured_members;

  // The fields below describe the state machine at this index. A driver that records no nonces
  // leaves it unset.
  std::optional<LogIndex> applied_index;
  // If true, a member becomes active only through an entry that was appended after the record of
  // its nonce was applied. Whoever holds that entry thus knows that the record is committed.
  bool requires_recorded_nonce = false;
  NonceHistory nonces;
  // The records after the applied index, as of the last election. A leader drops them once it has
  // applied its first entry.
  NonceHistory unapplied_nonces;
  std::map<ServerId, StartAncestry> ancestries;  // The last that each member has presented.
};

}  // namespace epochgraph::raft
