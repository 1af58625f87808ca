# LOSS-7: wrong clocks expired edges for good

**Found in** the project's records (J2, J3), and confirmed by a model tester of recorded histories. Most
sequencer clocks were two days ahead for 33 s, or for 2 s at a start without a `clock` file of that boot.
All TTL edges expired, and epoch time stayed two days ahead.

**Cause.** [The filter](../design/clock-steps.md) took persistence as proof that a step is right, and after a reboot it trusted
the wall clock for up to 180 days. Neither is evidence: a correct clock after two days of downtime and a wrong one look the same.

**Fix.** Only a monotonic clock or the operator can advance epoch time by more than the step limit.

- A member never adopts a step forward above 1% of the shortest TTL, within 1 to 10 minutes.
- A member without a `clock` file of this boot casts no vote until it has joined. If no member has a vote, the leader
  trusts a gap of up to a minute since the log's last entry, and otherwise continues from that entry.
- While such a gap exists, the log's metadata has the key `clock/unconfirmed`. The status reports it, and
  a query that reads the current time fails and names `POST /v1/clock`. A metadata key needs no new format.

| Rejected | Reason |
| --- | --- |
| A longer delay | It only changes how long the clocks must be wrong. |
| The other hosts' clocks as evidence | They share the time server. |
| Stopping all queries, or ingestion | Data and ages are right; only the current time is in doubt. |
| Answering with the lagging time | After real downtime, "in the last hour" would silently cover days. |

A second fault, which one simulation seed had shown, is fixed with it: a member that restarted before it had
joined took its own unverified offset from the file as verified. Writing no file before joining was tried first, and failed
`RestartDuringBackwardStepChangesNothing`. The file now marks such an offset.

**Tests.** `ClockTest.PersistentLargeStepIsUnconfirmedUntilTheClocksReturn`,
`LongDowntimeAcrossRebootNeedsConfirmation`, `WrongClocksAtAStartWithoutClockFilesChangeNothing`,
`RestartBeforeJoiningDoesNotVerifyAClock`, and `test_wrong_clocks_after_a_reboot_expire_nothing`. They replace four
tests that asserted the adoption of a large step.

**Cost.** After all sequencers' hosts were off for over a minute, queries with `datetime()` fail for 30 s. Beyond the step limit they
fail until an operator confirms the time, and edges past their TTL stay visible until then.

**What remains.** A wrong step within the limit is still adopted. A tester of this fix found
[LOSS-41](LOSS-41-epoch-time-ahead.md), [WRONG-34](WRONG-34-clocks-behind-the-log.md) and [PROMISE-28](PROMISE-28-clock-usage.md).

[Reading at the unconfirmed time](../design/unconfirmed-time.md) later removed the cost for gaps of up to 6.5 hours.
