# Independent check of hub aggregates and resource budgets

A model tester that wrote none of the code checked the [guarantees](../../docs/guarantees.md) on real processes, after the addition of stored partial aggregates,
sliding distinct counts and the memory and disk budgets. The first pass ran on cd4f0b0f, 0f6d6a98 and b6ebea7a, and a shorter final pass on 5001bd29.

## Method

| Promise | Check |
| --- | --- |
| A result reflects exactly the events of its epoch | **Model.** Four readers repeat random aggregates over two hubs that start with 60,000 to 300,000 edges in all. A quarter of the reads use `at_epoch`. A separate model computes each answer offline at the reply's positions and time; floats must agree to 1e-13. |
| Exactly once, atomic requests, session order, honest age | The same record, with overlapping replays. Also `tests/history`, with HTTP, Bolt and Kafka clients. |
| A planner rule changes no answer | **Differential.** Random patterns, filters, groupings and spellings, repeated between changes, on this build and on release 0.2.1. |
| Acknowledged is saved; no writes in a minority; throttled, never dropped | `tests/history`, with network and disk faults, resource limits and restores. |
| No legal request ends a process; deletes and queries continue | **Memory.** `RLIMIT_DATA` leaves each node 30 MiB above its reserve. 100 aggregate shapes read a hub of 200,000 edges, while strings of up to 1 MB are written to it. |
| A `suppress_for` never ends early | **Suppression.** Random clock gaps, steps and confirmations, then a backup and two successive restores. |

The model's workload inserts, updates, deletes and expires edges, changes their times, deletes neighbours and hubs, splits hubs, drops and adds properties and changes the `ttl`.
Values include nulls, -0.0, extreme integers, and expressions that give NaN or an error. Edge ids are increasing, small, random, strings or absent.

## Counts

| Check | First pass | Final pass |
| --- | --- | --- |
| Model | 32,181 answers in 8 runs; one run had 11 kills, pauses and empty disks | 2,438 answers, 7 faults |
| Differential | 45,316 replies | 1,485 replies |
| History | 85,680 checks of rows, 71 faults and membership changes | 21,706 checks of rows, 12 faults |
| Memory | 1,475 answers, 469 edge deletes; no process ended | 244 answers, 100 edge deletes; no process ended |
| Suppression | 16 restores | 6 restores |

The final pass found no violation.

## Findings

1. **Wrong answer, fixed in 5001bd29 and never released.** A sliding window stored a filter's verdicts without the time zones that they had used. A gateway with other `tzdata` than the
   storage node got the count under that node's rules: 15,000 instead of 5,000. A window now reports its zones, and a read that carries the gateway's rules uses no window.
   No random check varied `tzdata`; the bug was found by comparing the code with that of partial aggregates. `test_time_zone_rules.py` covers both.
2. **Test tool, fixed in b6ebea7a.** The documented command for a long history ran `brief_clock_steps` without separate clocks, and ended with an exception.
   So the first history has no final read, and its checks of dropped events and of the quarantine did not run.
3. **Test tool, fixed.** `history.run --recreate` interrupted a restore at `PUT /v1/schema`, which a restore has not sent since 14393522. It now does so at the begin command, which sets the schema.

Ten mismatches were no bugs. In seven, the model lacked the null row of an `OPTIONAL MATCH`. In two, a comparison that 0.2.1 accepts is now a type error.
One was `max` of nodes with string ids, whose order differs between clusters.

## Not checked

Deadlines and the 2 s freshness bound, since the machine was overloaded; network partitions during the model's workload; power losses, TLS, a real Kafka broker and cgroup limits.
Cache hits were not counted, so it is unknown what share of the answers came from stored aggregates. The four scripts are not in the repository.
