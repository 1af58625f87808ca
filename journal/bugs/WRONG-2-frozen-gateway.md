# WRONG-2: a gateway whose clocks stood still served old data as fresh

**Found in** the project's records (J1, and A17 of the fault list), and extended by model testers. After a virtual machine's pause of
3 s, 16 of 20 replies lacked an acknowledged write and had `age_ms` 52. A gateway that stayed cut off with its zone
kept the wrong age, and a pause of 250 ms left the ages of `at_epoch` too small.

**Cause.** Ages are measured on the gateway's monotonic clock. The only other evidence was a newer epoch time in a
replica's reply. A query that reads only its own server has none, nor has one whose replica is cut off too.

**Fix.** `PauseDetector` compares the clock with the uptime of up to six witnesses on other hosts, once a
second. Each reply bounds the offset between the two clocks. An offset that has risen is lost time, and is added to
the age of every earlier confirmation. A result waits until two witnesses, on different hosts and in different failure domains, have
answered a request that was sent after the query arrived. The first version asked one, in the gateway's own failure domain, and so missed a pause of
both hosts. After 16 ms without a second answer one suffices, until the next sample gets two. That request runs beside the query, and the queries of a loop share it. If no witness answers,
`max_staleness_ms` fails, and after 500 ms of silence other queries get the unknown age, 10^12.

| Rejected | Reason |
| --- | --- |
| Waiting for the next message of the feed | Messages that were buffered during the pause look new. |
| A quorum probe for each query | Every gateway would probe the leader without a pause, and each election would stop bounded queries. |
| The witness's newest epoch time, as in commit 25a88fa | A cut-off witness has no newer epoch, and the margin of 300 ms hides short pauses. Its own clock has neither fault. |

**Tests.** `QueryWithoutReadsCountsAShortPauseWithAFrozenClock`, `FrozenGatewayLearnsOfItsPauseFromAReplicaThatIsCutOffToo`,
`FrozenGatewayThatReachesNoServerClaimsNoAge` and `AgeCoversAPauseThatOneWitnessShares` in `tests/simulation/link_and_clock_test.cc`.

**Cost.** Two new messages, from cluster version 3. A query takes at least one round trip to two other hosts. A gateway that reaches no
other host refuses bounded queries at once, where it used to answer until the bound had passed.

**What remains.** The witnesses that answer may all have stood still with the gateway. If it reaches no other server, its input is that of a history
without a pause in which the others have failed, where ages must keep growing normally. No fix exists for that case, or for a pause of the whole cluster.
If it does reach one, the pause shows with the next epoch or sample, within a second.
`AgeCoversAPauseThatAllReachableWitnessesShare` is the expected failure.

**Undone attempt.** Waiting for all six witnesses, except silent ones, can narrow only that last case: a witness that answers after the timeout still looks like one that has failed, and the
expected failure remained. Each query then waits for the sequencers, the busy leader included. In two alternating runs on an overloaded machine, the p99 of a lookup during ingestion rose
from 6.1 and 6.3 ms to 17.7 and 11.3 ms. That endangers the promised p99, for a pause that three failure domains share.
