// Enumerates the quorums of all small layouts, and checks how they intersect
// (journal/design/six-voters.md). A set of members is a bit mask, in which member i has bit i - 1.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "raft/member_table.h"

namespace epochgraph::raft {
namespace {

using MemberMask = std::uint32_t;

constexpr std::uint32_t kMaxMemberCount = 7;
constexpr LogIndex kChangeIndex = 2;

constexpr MemberMask get_mask(ServerId id) { return 1U << (id.value - 1); }

std::vector<ServerId> list_members(MemberMask mask) {
  std::vector<ServerId> members;
  for (; mask != 0; mask &= mask - 1)
    members.emplace_back(static_cast<std::uint32_t>(std::countr_zero(mask)) + 1);
  return members;
}

// Each member is on the previous one's host, on a new host of its domain, or in a new domain.
std::vector<FailureDomains> list_ordered_layouts(std::uint32_t member_count) {
  if (member_count == 1) return {{{ServerId(1), {}}}};
  std::vector<FailureDomains> layouts;
  for (const FailureDomains& prefix : list_ordered_layouts(member_count - 1)) {
    const auto [domain, host] = prefix.rbegin()->second;
    for (const MemberLocation location :
         {MemberLocation{domain, host}, {domain, host + 1}, {domain + 1, host + 1}}) {
      layouts.emplace_back(prefix)[ServerId(member_count)] = location;
    }
  }
  return layouts;
}

// One of each set of layouts that differ only in the numbering.
std::vector<FailureDomains> list_layouts(std::uint32_t member_count) {
  std::set<std::multiset<std::multiset<int>>> shapes;
  std::vector<FailureDomains> layouts;
  for (const FailureDomains& layout : list_ordered_layouts(member_count)) {
    std::map<std::uint32_t, std::map<std::uint32_t, int>> member_counts;
    for (const auto& [id, location] : layout) ++member_counts[location.domain][location.host];
    std::multiset<std::multiset<int>> shape;
    for (const auto& [domain, hosts] : member_counts) {
      std::multiset<int> host_sizes;
      for (const auto& [host, count] : hosts) host_sizes.insert(count);
      shape.insert(host_sizes);
    }
    if (shapes.insert(shape).second) layouts.push_back(layout);
  }
  return layouts;
}

std::string describe_layout(const FailureDomains& layout) {
  std::string text = "domain/host:";
  for (const auto& [id, location] : layout)
    text += fmt::format(" {}/{}", location.domain, location.host);
  return text;
}

// The sets of `voters` that may have old disks together: one member, a host without all voters, or
// a domain without a majority.
std::set<MemberMask> list_tolerated_losses(const FailureDomains& layout, MemberMask voters) {
  std::map<std::uint32_t, MemberMask> hosts;
  std::map<std::uint32_t, MemberMask> domains;
  std::set<MemberMask> losses;
  for (const auto& [id, location] : layout) {
    hosts[location.host] |= get_mask(id);
    domains[location.domain] |= get_mask(id);
    losses.insert(get_mask(id));
  }
  for (const auto& [host, members] : hosts) {
    if ((voters & ~members) != 0) losses.insert(members);
  }
  for (const auto& [domain, members] : domains) {
    if (2 * std::popcount(members & voters) <= std::popcount(voters)) losses.insert(members);
  }
  return losses;
}

struct Tally {
  MemberMask supporters = 0;
  MemberMask recovering_members = 0;
};

// The quorums of a log whose entry kChangeIndex replaces `previous_voters` by `voters`.
std::vector<Tally> list_quorums(const FailureDomains& layout, MemberMask previous_voters,
                                MemberMask voters, LogIndex commit_index) {
  Log log(LogPrefix{kChangeIndex - 1, 1, list_members(previous_voters)});
  log.append_entry({1, list_members(voters), SharedBytes("x")});
  const MemberTable table{.allows_five_of_six = true, .failure_domains = layout};
  std::vector<Tally> quorums;
  for (MemberMask supporters = 1; supporters < 1U << layout.size(); ++supporters) {
    // Visits the subsets of `supporters` in ascending order.
    MemberMask recovering = 0;
    do {
      const auto get_support = [&](ServerId id) {
        return to_support((supporters & get_mask(id)) != 0, (recovering & get_mask(id)) != 0);
      };
      if (table.has_quorum(log, commit_index, get_support))
        quorums.push_back({supporters, recovering});
      recovering = (recovering - supporters) & supporters;
    } while (recovering != 0);
  }
  return quorums;
}

std::vector<Tally> list_committed_quorums(const FailureDomains& layout, MemberMask voters) {
  return list_quorums(layout, voters, voters, kChangeIndex);
}

// A member that has forgotten its support for the earlier tally is recovering in the later one.
bool share_intact_member(const std::vector<Tally>& earlier_quorums,
                         const std::vector<Tally>& later_quorums, MemberMask lost_members) {
  std::set<MemberMask> earlier_sets;
  std::set<MemberMask> intact_sets;
  for (const Tally& tally : earlier_quorums) earlier_sets.insert(tally.supporters);
  for (const Tally& tally : later_quorums)
    intact_sets.insert(tally.supporters & ~(tally.recovering_members & lost_members));
  return std::ranges::all_of(earlier_sets, [&](MemberMask earlier) {
    return std::ranges::all_of(intact_sets,
                               [&](MemberMask intact) { return (earlier & intact) != 0; });
  });
}

TEST(QuorumTest, QuorumsOfTheSameVotersShareAnIntactMember) {
  for (std::uint32_t member_count = 3; member_count <= kMaxMemberCount; ++member_count) {
    const MemberMask voters = (1U << member_count) - 1;
    for (const FailureDomains& layout : list_layouts(member_count)) {
      const std::vector<Tally> quorums = list_committed_quorums(layout, voters);
      ASSERT_FALSE(quorums.empty());
      for (const MemberMask lost_members : list_tolerated_losses(layout, voters)) {
        ASSERT_TRUE(share_intact_member(quorums, quorums, lost_members))
            << describe_layout(layout) << ", lost_members " << lost_members;
      }
    }
  }
}

void check_voter_change(const FailureDomains& layout, MemberMask previous_voters,
                        MemberMask voters) {
  SCOPED_TRACE(fmt::format("{}, previous_voters {:b}, voters {:b}", describe_layout(layout),
                           previous_voters, voters));
  const auto previous = list_committed_quorums(layout, previous_voters);
  const auto uncommitted = list_quorums(layout, previous_voters, voters, kChangeIndex - 1);
  for (const MemberMask lost_members : list_tolerated_losses(layout, voters)) {
    const auto is_minority = [&](MemberMask members) {
      return 2 * std::popcount(lost_members & members) < std::popcount(members);
    };
    if (!is_minority(previous_voters) || !is_minority(voters)) continue;
    ASSERT_TRUE(share_intact_member(previous, uncommitted, lost_members)) << lost_members;
    ASSERT_TRUE(share_intact_member(uncommitted, previous, lost_members)) << lost_members;
  }
}

TEST(QuorumTest, QuorumsAcrossAChangeOfVotersShareAnIntactMember) {
  for (std::uint32_t member_count = 4; member_count <= kMaxMemberCount; ++member_count) {
    const MemberMask all_members = (1U << member_count) - 1;
    for (const FailureDomains& layout : list_layouts(member_count)) {
      for (const ServerId changed_member : list_members(all_members)) {
        const MemberMask other_members = all_members & ~get_mask(changed_member);
        ASSERT_NO_FATAL_FAILURE(check_voter_change(layout, other_members, all_members));
        ASSERT_NO_FATAL_FAILURE(check_voter_change(layout, all_members, other_members));
      }
    }
  }
}

TEST(QuorumTest, FiveRecoveringVotersNeedThePermissionAndACommittedChange) {
  MemberTable table;
  const std::vector<ServerId> voters = list_members(0b111111);
  for (const ServerId id : voters) table.failure_domains[id] = {id.value % 3, id.value};
  Log log(LogPrefix{kChangeIndex - 1, 1, list_members(0b11111)});
  log.append_entry({1, voters, SharedBytes("x")});
  for (const ServerId absent_voter : voters) {
    const auto get_support = [&](ServerId id) { return to_support(id != absent_voter, true); };
    table.allows_five_of_six = false;
    table.proven_commit_index = 0;
    EXPECT_FALSE(table.has_quorum(log, kChangeIndex, get_support));
    table.allows_five_of_six = true;
    EXPECT_TRUE(table.has_quorum(log, kChangeIndex, get_support));
    EXPECT_FALSE(table.has_quorum(log, kChangeIndex - 1, get_support));
    table.proven_commit_index = kChangeIndex;
    EXPECT_TRUE(table.has_quorum(log, kChangeIndex - 1, get_support));
  }
}

}  // namespace
}  // namespace epochgraph::raft
