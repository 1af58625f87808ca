# A gateway reaches the leader through a follower

**Problem.** A stress test of 0.2.1 cut only the link between the leader and one host or zone. The sequencers kept their quorum, so there was no election, and that side's
gateways served no write or bounded read for the whole fault, although they reached a majority.

| Option | Verdict |
| --- | --- |
| Elect a leader that every gateway reaches | Not built. One gateway's link would interrupt all others, and with two failed links there may be no such member. |
| A follower confirms probes from its own commit index | Not built. It needs a lease, and so an assumption about clocks, which `age_ms` does without. |
| Route any message through a third node in the transport | Not built. It would also hide failed links from elections and from the choice of replicas, which rely on seeing them. |
| A follower forwards the three requests and their replies, without state | Chosen. Probes keep their meaning, and the gateway already repeats lost requests. |

**Choosing the route.** Silence alone does not tell a failed link from a paused leader, and each change of route repeats all unanswered batches. So silence only adds
relayed probes. Batches move once a follower has delivered confirmations for `leader_timeout_ms` while the direct link has delivered none. The return repeats nothing,
because each reply takes the route of its request. In the simulation, every write is acknowledged within 500 ms across the start of the fault.

**A wrong first version.** Any relayed reply made its sender the candidate, and a direct reply removed it. After one pause of the leader, each relayed reply arrived just after the
direct one, so relayed probes never ended, and the next pause moved the batches: 6 changes of route in 20 pauses of 140 ms. A relayed reply to a probe that the leader has
answered directly now counts for nothing, and the same test shows no change.

**Late copies.** Commands are idempotent, but only while no other command lies between two copies. With two routes that is likely: the first copy waits in the failed
connection, the second is acknowledged, the client sends its next command, and the link recovers. A repeated schema that may drop data then drops the edge type that the next one added.
The leader therefore keeps its replies to commands, and a relayed request is valid in one term only. Neither covers a direct copy that reaches the same member after it has
lost and regained the leadership, or a command that timed out before any copy arrived; both were possible before ([WRONG-42](../bugs/WRONG-42-late-membership-command.md)).

**Cost.** No message while the leader's answers keep arriving, however long the round trip. During a silence, as in an election, each follower gets each probe twice. A relayed batch crosses the network twice.

**Limits.** There is one relay on a route. Reads and the runs of a bulk load go to storage nodes directly, and are not relayed.

**Tests.** `tests/simulation/leader_relay_test.cc`, the fault `block_leader_links` of the random simulation, and
`test_gateway_without_a_link_to_the_leader_serves` with network namespaces. The two tests of late copies first added a label, and passed without their guards; they now add an edge type.
