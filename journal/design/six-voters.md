# Six voters for three zones

## Problem

Since [LOSS-1](../bugs/LOSS-1-quorum-of-failure-domains.md), a quorum must be a majority without the recovering members of any one failure domain.
The default for three zones was five voters as 2+2+1. A stress test found two outages that 0.2.0 had not had:

- All hosts reboot and one stays down. Four recovering voters minus a zone are two, so nothing is read or written until the host returns.
- One voter is down and a zone with two reboots. Again two remain, so writes stop.

## Options

| Option | Result |
| --- | --- |
| A weaker rule for 2+2+1 | Impossible. To survive zone B, A and C must commit alone. If C is then down and A has rebooted, A and B cannot know whether A has forgotten that entry. |
| Nine voters as 3+3+3 | Passes the old rule, but only on nine hosts. Not built. |
| Six voters; a majority of which `n - majority + 1` remain after the discount | The first proposal. Safe for fixed voters, but **loses committed entries when the voters change** (below). |
| **Six voters; any five if no domain has more than two, with three conditions** | Chosen. |

The proposal would also accept three active members and a recovering one. Let zone A's members X and Y each run as two processes, of which the
superseded one counts as recovering. Then {X, recovering Y, zone B} and {recovering X, Y, zone C} share no process. Neither outage needs such quorums, so they stay refused.

## The argument

The [earlier proof](sequencer-recovery.md) needs one property: any two quorums share a member that has not forgotten its support for the earlier one.

**Fixed voters.** Every quorum has at least four of the six. Five and four share three members. Only one domain has old disks at a time, and it has at most two members.

**Changes of voters.** Raft changes one voter at a time because majorities of adjacent sets intersect. Five of six and three of five share only two members, which
may be zone A. Four of seven behave alike. Hence two conditions:

1. Five of six count only once the entry that named the six is committed. Otherwise zone B and the new voter hold that entry, zone A and the old voter of C commit another
   as three of five, A forgets, and B wins with five of six (`change_to_six_voters.txt`).
2. Until a change from six is committed, every quorum also needs four of the six. Otherwise A and one voter of C commit the change, A forgets, and five of six
   elect a log without it (`change_from_six_voters.txt`). The removed voter counts toward the four, so the change still commits with a zone down.

**Mixed versions.** Release 0.2.1 ignores the second condition. So, third, five of six count only once cluster version 4 is committed. The second condition
only removes quorums, and applies at every version. No format changes.

**Knowing of a commit.** A reboot resets the commit index to the snapshot. The conditions would then fail in a young cluster, and after an upgrade or a new
voter until the log is trimmed. But each entry records a closed epoch, which its leader had applied. A member without a leader already scans its log, and takes the newest such epoch as
proof. It uses that proof for these conditions only, and applies nothing early.

## Evidence

`quorum_test.cc` enumerates every quorum of every layout of 3 to 7 members in hosts and domains. It checks the property for fixed voters, and in both orders
across each addition and removal. `sequencer_group.pml` now has a change of voters and an entry that raises the version. All searches have two campaigns and two disk losses.

| Voters | Entries | Restriction | States without a violation | Planted defect that is found |
| --- | --- | --- | --- | --- |
| 6 | 1 | None | 26,110,043 | |
| 6 | 1 | First leader fixed | 2,023,907 | `FOUR_OF_SIX` |
| 5 to 6 | 1 | First leader fixed | 4,018,389 | `IGNORE_UNCOMMITTED_CHANGE` |
| 6 to 5 | 1 | First leader fixed | 2,845,750 | `IGNORE_PREVIOUS_VOTERS` |
| 6 to 7 | 1 | All roles fixed | 1,242,547 | `IGNORE_PREVIOUS_VOTERS` |
| 7 to 6 | 1 | All roles fixed | 1,211,468 | `IGNORE_UNCOMMITTED_CHANGE` |
| 6 to 5, then version 4 | 2 | All roles fixed | 13,938,720 | `IGNORE_VERSION` |
| Version 4, then 6 to 5 | 2 | All roles fixed | 11,092,405 | |

"All roles fixed" names the first leader, the candidate's host and the host whose disks are erased. Without the fixed candidate and with any old disk, the mixed-version search did not
end in 400 s. Successive changes are left to the random schedules of `member_test.cc` and to the simulation, which now both draw six voters in pairs.

## Cost

One more sequencer, and a commit waits for the fourth of six disks instead of the third of five. The effect on latency was not measured.
A reboot while two voters are down, such as a whole zone, still waits. With five hosts in three zones, the zone with one host has both of its voters there, so that host counts as a zone.
The first election of a new cluster still needs all six. Three voters still need all three after a reboot, so the generator plans six for any partition count.
