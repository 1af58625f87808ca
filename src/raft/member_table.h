// What a member's driver knows about the group from the configuration and the state machine.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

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
  static bool is_superseded_in(const NonceHistory& history, const Incarnation& incarnation) {
    const auto found = history.find(incarnation.member);
    if (found == history.end() || found->second.back() == incarnation.nonce) return false;
    const std::uint64_t lineage = get_lineage(incarnation.nonce);
    if (const std::uint64_t latest = found->second.back(); get_lineage(latest) == lineage) {
      return get_restart_count(latest) >= get_restart_count(incarnation.nonce);
    }
    return std::ranges::count(found->second, lineage, get_lineage) != 0;
  }

  const FailureDomains& get_quorum_domains() const {
    static const FailureDomains kNoDomains;
    return ignores_failure_domains ? kNoDomains : failure_domains;
  }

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
};

}  // namespace epochgraph::raft
