// The quorum rule for elections, commits and reads (journal/design/sequencer-recovery.md).
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>

#include "base/ids.h"

namespace epochgraph::raft {

enum class Support : std::uint8_t { kNone, kRecovering, kActive };

constexpr Support to_support(bool is_supporting, bool is_recovering) {
  if (!is_supporting) return Support::kNone;
  return is_recovering ? Support::kRecovering : Support::kActive;
}

// Numbers that are equal for members that may lose their disks together.
struct MemberLocation {
  std::uint32_t domain = 0;
  std::uint32_t host = 0;  // Within one domain.
};
// A member without an entry has a domain and a host of its own.
using FailureDomains = std::map<ServerId, MemberLocation>;

inline bool is_colocated(const FailureDomains& domains, std::uint32_t MemberLocation::* scope,
                         ServerId first, ServerId second) {
  if (first == second) return true;
  const auto first_entry = domains.find(first);
  const auto second_entry = domains.find(second);
  return first_entry != domains.end() && second_entry != domains.end() &&
         first_entry->second.*scope == second_entry->second.*scope;
}

inline bool are_colocated(const FailureDomains& domains, std::uint32_t MemberLocation::* scope,
                          std::span<const ServerId> members) {
  return std::ranges::all_of(members, [&](ServerId member) {
    return is_colocated(domains, scope, member, members.front());
  });
}

// A group within one domain counts each host as a domain.
inline std::uint32_t MemberLocation::* get_failure_scope(std::span<const ServerId> voters,
                                                         const FailureDomains& domains) {
  return are_colocated(domains, &MemberLocation::domain, voters) ? &MemberLocation::host
                                                                 : &MemberLocation::domain;
}

// The members of one host may lose their disks at once, and so may those of one failure domain,
// unless they are a majority. A quorum is therefore a set of voters from at least two hosts that is
// still a majority without the recovering members of any one domain, or the set of all voters. So
// two quorums share a member that has forgotten nothing. With one member per domain, that is a
// majority of active members, or one more than a majority of any members. A group on one host
// counts each member as a host.
// Callers count a recovering member only if they knew its nonce before they created the campaign,
// entry or read round. Otherwise one tally could collect several members that lost their disks
// one after another.
template <typename GetSupport>
bool has_quorum(std::span<const ServerId> voters, const FailureDomains& domains,
                GetSupport get_support) {
  absl::InlinedVector<ServerId, 9> supporters;
  absl::InlinedVector<ServerId, 9> recovering_members;
  for (const ServerId voter : voters) {
    const Support support = get_support(voter);
    if (support != Support::kNone) supporters.push_back(voter);
    if (support == Support::kRecovering) recovering_members.push_back(voter);
  }
  if (supporters.size() == voters.size()) return true;
  const std::size_t majority = voters.size() / 2 + 1;
  if (supporters.size() < majority) return false;
  if (are_colocated(domains, &MemberLocation::host, voters)) {
    return recovering_members.empty() || supporters.size() > majority;
  }
  if (are_colocated(domains, &MemberLocation::host, supporters)) return false;
  const auto scope = get_failure_scope(voters, domains);
  return std::ranges::all_of(recovering_members, [&](ServerId member) {
    const auto lost_count = std::ranges::count_if(recovering_members, [&](ServerId other) {
      return is_colocated(domains, scope, member, other);
    });
    return supporters.size() - static_cast<std::size_t>(lost_count) >= majority;
  });
}

inline constexpr std::size_t kPairedVoterCount = 6;

template <typename GetSupport>
std::size_t count_supporters(std::span<const ServerId> voters, GetSupport get_support) {
  return static_cast<std::size_t>(std::ranges::count_if(
      voters, [&](ServerId voter) { return get_support(voter) != Support::kNone; }));
}

// Five of six voters share three members with every majority of the six. If no domain has more than
// two voters, one of the three has forgotten nothing, even if all five are recovering. This does
// not hold for a majority of five or seven voters; see MemberTable::has_quorum.
template <typename GetSupport>
bool has_five_of_six(std::span<const ServerId> voters, const FailureDomains& domains,
                     GetSupport get_support) {
  if (voters.size() != kPairedVoterCount ||
      count_supporters(voters, get_support) < kPairedVoterCount - 1) {
    return false;
  }
  const auto scope = get_failure_scope(voters, domains);
  return std::ranges::all_of(voters, [&](ServerId voter) {
    return std::ranges::count_if(voters, [&](ServerId other) {
             return is_colocated(domains, scope, voter, other);
           }) <= 2;
  });
}

}  // namespace epochgraph::raft
