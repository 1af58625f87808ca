# Narrowed promises and contradictions of the manual

A model review compared the manual of 0.3.0 with that of 0.2.1 and with itself. It found eight narrowed promises (C9 to C16), ten contradictions (C17 to C26),
and ids that had left the known issues without a fix. This entry records the decision for each.

**Rule.** A promise that the code keeps is restored. Any other bug is in the README's known issues, unless its entry shows that no fix is possible.
Only C24 changed the product. The decisions rest on the code, the existing tests and the journal; no new fix was tried for the ids that stay open.

## Narrowed promises

| | Change in 0.3.0 | Decision |
| --- | --- | --- |
| C9 | A request with `priority=backfill` is not atomic. | Kept. The parameter is new, so every request that 0.2.1 could send is still atomic. |
| C10 | Replays are compared over at least 100,000 events instead of a million, and older ones can be refused. | Kept. The old rule skipped changed events between its samples (LOSS-24), and its hashes had no common bound (CRASH-65). The [sum](replay-rule.md) verifies a replay of any length. |
| C11 | A fault model excludes several bugs. | See [the ids](#ids-that-had-left-the-known-issues). |
| C12 | With clocks ahead by up to 6.5 hours, queries follow them instead of failing. | Listed as R10. Failing again would stop every query of the current time after a power cut, which [looks the same](unconfirmed-time.md). |
| C13 | A wrong clock or a brief step had "no effect". A source's age and the order of ties became exceptions. | Restored for one wrong clock (`ReadTimeSurvivesAnElectionAndOneWrongClock`), for a step that returns within its own length (`BriefStepChangesNothingAndIsReported`), and for ties (C21). A longer one leaves the time unconfirmed (C12), and the source's age is R8. |
| C14 | An invalid Kafka message halts its source, and partitions are not ordered by timestamp. | Kept. A quarantined message was missing from answers that counted as fresh. [Skipping](../../docs/kafka.md#skipped-messages) remains an option. |
| C15 | A large import into an empty cluster makes it unavailable. | Kept. The cluster has no data to serve, and `--online` gives the old behavior. |
| C16 | `checkpoint_max_wal_bytes` no longer bounds a restart. A long timeout no longer outlasts a partition's outage. | The restart is listed as R34; a `checkpoint_max_write_ratio` of 0 restores the bound. The [early, retryable failure](stopped-partitions.md) is kept, since a waiting query delayed the replies behind it. |

## Contradictions

| | Statements | Decision |
| --- | --- | --- |
| C17 | The drill expects "no change" at the other sites, whose p99 rose and of whose queries up to 0.3% failed. A returned site is ready too early. | The drill states what was measured. The readiness is the bug R20. |
| C18 | While a site is down "no replica is rebuilt", but spares take replicas. | Spares do, which restores redundancy; the page on sites was wrong. Needless moves at the return are the bug PROMISE-137. |
| C19 | Ingestion "continues" with a minority down, unless another sequencer reboots. | The guarantee names the quorum, and CRASH-27 stays listed. Voting at once after a reboot would let an old disk lose acknowledged events. |
| C20 | A result depends only on its epoch and parameters, except at an unconfirmed time. | The language page names `unconfirmed_time` as the third input; see C12. |
| C21 | Ties have a fixed order, or none. | The guarantees promise the fixed order, which `tests/queries/row_order_test.cc` checks. Its difference after a restore is listed as PROMISE-7. |
| C22 | After a restore "starting earlier is safe", but an old replay can be refused. | Both hold: nothing is applied twice, and a restore keeps the sum (`test_ingest_verifies_the_whole_prefix_after_a_restore`). Both pages say so. |
| C23 | A message is atomic, but backfill may be divided. | The message stays atomic: the leader divides no batch of a source (`AtomicBatchesStayWhole`). |
| C24 | Bolt needs a `shutdown_delay_ms` above 10,000; the default was 1,000 and the chart's 5,000. | **Fixed:** `config generate` and the chart set 11,000, so a gateway's stop takes that long. The default stays, for local clusters and existing files. The benchmark and the history tests pass their former 1,000. |
| C25 | `erasure_delay_ms` "must be" 10,000 or more, but a lower one starts. | Its bound is 10 s: no interval of the erasure grows when the delay falls. [Refusing to start](../bugs/PROMISE-92-short-erasure-delay.md) would break an upgrade. |
| C26 | Partial aggregates follow two scans, or two to four. | [Two, or four for a scan in batches](partial-aggregates.md). One page states it, and the others link there. |

## Ids that had left the known issues

| Id | Decision |
| --- | --- |
| LOSS-11, LOSS-41, LOSS-52 | Outside the fault model. Each entry gives a harmless history with identical inputs, in which the cluster must continue. |
| LOSS-27 | Outside the fault model: memory can change after any last check. |
| WRONG-2 | Listed again for a gateway that still reaches a server which did not pause; waiting for more witnesses would narrow that case, and [up to tripled the p99](../bugs/WRONG-2-frozen-gateway.md). The rest has no fix. |
| WRONG-23 | Not listed. [Each of its answers is required](../bugs/WRONG-23-equal-values-and-accepted-differences.md) by an earlier promise or by the TCK. |
| CRASH-32, SEC-6, PROMISE-6, PROMISE-107 | Listed again. Their entries show a cost or a limit of the fixes so far, and no proof. |
| PROMISE-7 | The order of ties after a restore is listed again, with a new expected failure. |
| LOSS-19, WRONG-10, WRONG-11, CRASH-31, PROMISE-9 | Ordinary bugs, which were already listed again. The guarantees no longer call the last two deliberate. |

The manual's page of known issues only links to the README. The unkept promises that it described are the rows R17, R19 and R30 there.
