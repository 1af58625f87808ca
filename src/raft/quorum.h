// The quorum rule for elections, commits and reads (journal/sequencer-recovery.md).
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

// A number for each member's failure domain. A member without an entry has a domain of its own.
using FailureDomains = std::map<ServerId, std::uint32_t>;

inline bool is_same_domain(const FailureDomains& domains, ServerId first, ServerId second) {
  if (first == second) return true;
  const auto first_entry = domains.find(first);
  const auto second_entry = domains.find(second);
  return first_entry != domains.end() && second_entry != domains.end() &&
         first_entry->second == second_entry->second;
}

// All disks of one failure domain may be old or empty at once. A quorum is therefore a set of
// voters from at least two domains that is still a majority without the recovering members of any
// one domain, or the set of all voters. So two quorums share a member that has forgotten nothing.
// With one member per domain, that is a majority of active members, or one more than a majority of
// any members. A group within one domain cannot survive its loss, and counts each member as a
// domain.
// Callers count a recovering member only if they knew its nonce before they created the campaign,
// entry or read round. Otherwise one tally could collect several members that lost their disks
// one after another.
template <typename GetSupport>
bool has_quorum(std::span<const ServerId> voters, const FailureDomains& domains,
                GetSupport get_support) {
  absl::InlinedVector<std::pair<ServerId, Support>, 9> supporters;
  bool has_several_domains = false;
  for (const ServerId voter : voters) {
    const Support support = get_support(voter);
    if (support != Support::kNone) supporters.emplace_back(voter, support);
    has_several_domains = has_several_domains || !is_same_domain(domains, voter, voters.front());
  }
  if (supporters.size() == voters.size()) return true;
  const std::size_t majority = voters.size() / 2 + 1;
  if (supporters.size() < majority) return false;
  return std::ranges::all_of(supporters, [&](const auto& supporter) {
    std::size_t domain_size = 0;
    std::size_t recovering_count = 0;
    for (const auto& [other, support] : supporters) {
      if (other != supporter.first &&
          !(has_several_domains && is_same_domain(domains, supporter.first, other))) {
        continue;
      }
      ++domain_size;
      if (support == Support::kRecovering) ++recovering_count;
    }
    return domain_size < supporters.size() && supporters.size() - recovering_count >= majority;
  });
}

}  // namespace epochgraph::raft
