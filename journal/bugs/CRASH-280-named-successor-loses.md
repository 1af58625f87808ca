# CRASH-280: another sequencer wins the election after a handover

**Found by** the [second run at full size](../design/time-table-after-speed-changes.md), once.

**Symptom.** In all three handovers among six sequencers, the named successor lost: the leaders named n2, n1 and n5, and n5, n4 and n2 won, 0.19 to 0.33 s after the resignation.
The first winner handed over again after 25 s. The third lost the leadership after 3 s, under overload, to the member that had just resigned. So the choice of [CRASH-240](CRASH-240-handover-to-a-starved-member.md) had no effect.

**Cause.** That run's logs do not show the votes. The code had two ways to this result, and the simulator reproduces it with a leader whose messages take 60 to 100 ms:

- The leader resigned with entries in flight, so a voter could have a longer log than the successor.
- The successor's pre-vote could reach a voter before the resignation did. It was refused, and the others timed out before it was repeated.

**Fix.** The leader stops sealing, and resigns once the successor has stored its last entry, or after half of `election_timeout_ms`. A follower answers the successor's early pre-vote again when the resignation arrives.

**Cost.** A handover pauses writes for one more round trip, at most 175 ms by default. If the link is slower than that, another member can still win. The run at full size was not repeated.

**Test.** `HandoverTest.NamedSuccessorWinsUnderLoad` fails without the fix, for 2 of its 10 seeds.
