# CRASH-240: the leadership moved to a starved member

**Found by** the [run at full size](../design/time-table-0.3.0.md), once, as a part of [CRASH-113](CRASH-113-starved-host-keeps-its-work.md).

## How it showed

A leader stepped down, and logged no reason. Its successor's host lost about a core, although another member lost a quarter of one. Staleness was 1.3 to 2.2 s until the leadership returned 11 s later.

## Cause

The log cannot prove it, but only the rule for a [slow uplink](../design/slow-links.md) resigned silently after a tenure of 10 s, and twice 300 s apart.
In the nine seconds before, four of the five followers lost 1.2 to 1.8 cores each, and the leader 0.7.

- The rule blamed the leader's link whenever a quorum received entries late, also if one follower had them in time.
- The successor was the member with the longest log, however slow.
- The other members campaigned 11 to 98 ms after a resignation, which is less than the successor's election takes on such hosts.

## Fix

Each member's pings now carry its *mean* round trip to a majority. The minimum, which they carried before, does not show stalls. The message's format is unchanged.
A round trip counts from the time at which its ping was due, because a stalled member would otherwise sample only the moments at which it runs.

A successor's mean must be within 1.5 times the best one, plus 2 ms, and:

| Evidence | The successor's mean is at most |
| --- | --- |
| Entries reach every follower late, or most gateways' batches are late | Twice the leader's, plus 2 ms. The link is known to be slow, and a queue that is fair to flows hides that from pings. |
| Entries reach only a quorum late, or the leader is distant | Half of the leader's lowest mean of the last second, minus 10 ms |
| The member has just been elected | The same, as measured before the election. The previous leader is no candidate. |

The other members wait a quarter of an election timeout longer for a named successor. Each resignation logs its reason, and a handover both round trips.

## Wrong guesses

- **That the leader's current mean can be compared.** When three followers slowed down, the leader saw it one ping before the fourth follower reported it, and resigned. Hence the lowest mean of a second.
- **That the named successor wins.** On a slow link the followers' logs differ, and a stalled member with one more entry won in the test. Waiting until the successor has the whole log would take
  about a second on that link. So the winner, whose link is sound, passes the leadership on. That also covers the election after a crash.
- A rule that compares the means throughout a term was not built. A leader's own load lengthens its round trips, so under overload every member would hand over in turn.

## Cost

A second election if a slow member wins, at most once in 5 minutes per member. If a named successor cannot win, the election takes 88 ms longer.
A leader whose host becomes starved keeps leading until entries are 250 ms late. A member of 0.3.0 reports its minimum, and so looks faster than it is.

## Tests

`HandoverTest` in `tests/simulation/link_and_clock_test.cc`.
