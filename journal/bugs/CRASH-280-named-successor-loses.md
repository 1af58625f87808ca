# CRASH-280: another sequencer wins the election after a handover

**Found by** the [second run at full size](../design/time-table-after-speed-changes.md), once.

**Symptom.** In all three handovers among six sequencers, the named successor lost: the leaders named n2, n1 and n5, and n5, n4 and n2 won, 0.19 to 0.33 s after the resignation.
The first winner handed over again after 25 s. The third lost the leadership after 3 s, under overload, to the member that had just resigned. So the choice of [CRASH-240](CRASH-240-handover-to-a-starved-member.md) had no effect.

**Cause.** Not established, because the logs do not show the votes. A lead: `Member::resign_for_slow_link` does not wait until the successor has the leader's last entry, and a voter with a longer log refuses it. Each winner was in the successor's zone.

**Status.** Open. No fix was tried, and no test shows it.
