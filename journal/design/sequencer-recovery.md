# Recovering a sequencer whose disk may be old

## Problem

A node may return with an old or empty disk, and must catch up before it votes. Raft assumes the opposite: a
member remembers every vote and every entry that it acknowledged. An empty disk can be recognised. An old one,
such as a restored volume snapshot, looks exactly like a member that was merely down.

## Options

| Option | Result |
| --- | --- |
| Plain Raft | Loses a committed entry with 3 members and one old disk. `spin` finds a violation in 774 states (`ORDINARY_VOTE`); `src/raft/testdata/old_disk.txt` shows the case. |
| Catch up from a leader, then vote | The leader may be deposed without knowing it. With 5 members the "caught up" member completes that leader's majority (`catch_up_from_deposed_leader.txt`; `REJOIN_WITHOUT_COMMIT`, 216,369 states). |
| A restarted member does not count at all until it has rejoined | Safe, but after a power loss nobody counts, so the group never starts again. |
| **Every start is `recovering`; a quorum is a majority of active members, or one more than a majority of any** | Chosen. Two quorums share an active member or two members, so one that forgot nothing. |

The price: three members stall when one is dead and another restarts, and a restart of all needs all three (four of five).
The override exists for that, and is stored as a flag that one start consumes. As a setting it would stay in a
unit file and silently turn the rule off.

## Details that differ from the first design

- **No `Rejoin` entry.** What matters is only that some entry was appended after the leader saw the member's nonce, is
  committed, and is on the member's disk. The leader tells the member that index. An epoch is sealed at least
  every 200 ms anyway, and this form also works when the entry arrives inside a snapshot. Accepting any committed
  entry instead is unsafe (`REJOIN_WITH_OLD_ENTRY`).
- **A vote names the candidate's nonce.** Otherwise a leader that lost its disk can campaign for the same term
  again, and those who voted for it repeat their vote: two leaders in one term (`VOTE_WITHOUT_NONCE`, 2,492 states).
- **Corruption is an empty disk.** No separate repair protocol is needed, because every start already assumes the worst.
  The corrupt files stay until a leader has something to replace them with. Keeping the intact prefix would only
  shorten a copy of at most one retention period.
- **Formatting** permits one thing: to campaign with an empty log. The first idea, "an unformatted member never
  campaigns until it has rejoined", can deadlock. The leader writes in parallel with its followers, so after a power loss
  the unformatted member may hold the longest log, and three recovering members need all three votes.

## What the model found

`tests/models/sequencer_group.pml` lets any request be received at any later time, also after its sender restarted.
Explicit channels were not tried: requests are instead never consumed, replies enter a tally that is read later, and
members are anonymous sorted words. That makes five members exhaustively searchable.

With one disk loss there was no violation. With **two in succession**, each repaired before the next, there was. The
first trace (3 members) was a flaw of the model, which let a candidate go on after accepting a leader of its term. The
same pattern is real with 5 members:

1. Leader A stores entry Y on itself and C. B, D and E elect a new leader and commit another entry.
2. B returns with an old disk, receives A's delayed append and acknowledges Y. Then it rejoins properly.
3. D does the same. A now has four acknowledgements, "one more than a majority", and commits Y.

"One old disk at a time" bounds the members that have forgotten at one *moment*, but a tally is collected over
time. The fix: a recovering member counts only toward a campaign, entry or read round that was created after its nonce was
known; for votes the pre-vote supplies the nonces. All recovering members in a tally were then recovering at the
same moment. It costs one more epoch after a restart of the whole group, about 50 ms. The old rule is the planted
defect `COUNT_STALE_REQUESTS`, and `successive_old_disks.txt` is the transcript.

| Members | Campaigns | Entries | Disk losses | States | Violations |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 2 | 2 | 1,762,775 | 0 |
| 3 | 3 | 3 | 2 | 12,789,743 | 0 |
| 5 | 2 | 2 | 2 | 2,204,763 | 0 |
| closing: 2 partitions × 3 replicas, 2 epochs | | | | 3,886,721 | 0 |

`check-models` takes 44 s of CPU. The model leaves out snapshots, read rounds and changes of voters; the random schedules
of `src/raft/member_test.cc` cover those on the production code (4,000 seeds for each size from 1 to 5, no violation).

## Bugs that the tests found

- **Random schedules: no leader after a change of voters.** A member whose own removal is uncommitted must still be able
  to campaign, since it may hold the only log that can win. It looked for itself among the voters at its commit index,
  but a restart resets that index to the snapshot, where it might not have joined yet. It now looks at the voters
  before the last change.
- **Whole-system simulation: a new member won an election and never sealed an epoch.** After a restart of all, its
  followers had not yet applied the catalog that names it, so they sent it no clock readings. Without a majority of clocks
  there is no timestamp, and without an entry the followers never learn the commit index. Members now answer every member
  that sends them updates.
- **Whole-system simulation: epoch time stood still** with one member dead and one clock behind. The dead member's clock was
  extrapolated for at most 200 ms. It is now extrapolated without limit. A leader that never heard from the dead member still
  has only two clocks, and then follows the slower one.
