# Independent check

## Problem

The other tests share their authors' assumptions. This check was written by a model that had written
none of the system, from the documented promises, with its own reference graph. It reuses only the
cluster launcher and the Kafka mock. All verdicts on this page are model-made.

## Method

`tests/history` records each request and reply with two readings of the monotonic clock, and checks
the record offline. [testing.md](../../docs/testing.md#recorded-histories) has the commands.

- **Clients.** Four HTTP streams, each with four requests in flight, in random order, on three
  gateways. A fifth of the rounds replay with new boundaries, and some requests conflict or are
  invalid. One more stream grows the schema every second. Two Kafka partitions include invalid messages.
  HTTP readers pipeline and batch 14 query templates with every option. One session of the official
  Python driver runs transactions of three queries.
- **Settings.** Retention 5 s, TTL 1.5 s, hubs split from degree 3 to 12, small logs and checkpoints.
- **Faults.** Up to six nodes at once, overlapping, within the limits of `guarantees.md`. Also a paused
  partition, a cut-off minority with the leader and a gateway, and a kill of all nodes.

| Design question | Choice |
| --- | --- |
| Clients cannot see the interleaving of streams | Each stream has its own items. One node is written by all; its value must be the last write of a stream that was new in the latest observed epoch with such a write, and the same in all replies until the next. |
| An upsert resets an edge only if it had expired at the upsert's epoch | The observed epochs around it bound that time. Only if the expiry falls between them is one property left unchecked. |
| Recording millions of events is too slow in Python | The bulk stream's events are a function of `seq`, so its expected rows have a closed form. |
| Network partitions between loopback processes | A namespace per node hides the Kafka mock. So all nodes share one private namespace, and nftables marks connections by each node's group id. |

## Promises and counts

14 runs of 100 to 180 s on six commits, the last two on `dba059c`; 3 or 5 sequencers and 3 to 18
storage nodes. The 32-core machine was shared, at a load average of 55 to 170. In total: 95 million
events, 256,338 HTTP replies and 30,961 Bolt transactions with an epoch, and 555 faults (108 kills,
103 pauses, 95 cut-offs; 77 old, 73 empty and 99 full disks).
The logs show 7,078 hub splits, 220 copies of a partition from a peer, and 55 "No space left" errors.

| Promise | Checks | Violations |
| --- | --- | --- |
| Rows are exactly those of the reported positions and epoch time: exactly once, both halves of an edge, deletes, TTL, indexes | 486,734 | 0 |
| Streams interleave identically everywhere | 36,491 | 0 |
| An epoch has one time and one set of positions, and both only increase | 645,243 | 0 |
| A request is visible whole or not at all | 1,322,721 | 0 |
| An acknowledgement covers its request, and is visible from its epoch on | 1,049,895 | 0 |
| `accepted_seq` never decreases; every accepted event is there at the end, also after 368 `THROTTLED` replies | 439,993 | 0 |
| No invalid or conflicting request succeeds (14,714 were refused with their code) | 770,718 | 0 |
| Without a majority, nothing new is accepted, acknowledged or called closed | 108,392 | 0 |
| Epochs never decrease in a session; a Bolt transaction reads one | 285,395 | 0 |
| `min_epoch`, `min_positions`, `at_epoch`, `max_staleness_ms`; `closed` by default | 204,003 | 0 |
| `age_ms` is an upper bound, Kafka included | 2,011,086 | 0 |
| An epoch expires no earlier than the retention period | 40,198 | 0 |
| Valid requests fail only with retryable codes | 51,330 | 0 (see below) |
| Healthy: no error, and at most 2 s old | 6,296 | 0 |
| Paused partition: `wait=accepted` and fresh reads elsewhere continue | 19,598 | 0 (see below) |
| The reply arrives before the deadline | 980,942 | 1,118 late; 33 by over 50 ms |

In healthy intervals, the p99 of `age_ms` was 221 to 293 ms per run and its maximum 555 ms; the Kafka
source's sampling dominates it.

**Late replies** are measured in Python clients on the overloaded machine. Of the eight that were over
100 ms late, five fell in the same 0.4 s on three separate clusters. In the worst (1,047 ms) the client
process itself was stalled: its other threads sent their requests 2 s late. The last five runs had 148
late replies of 338,338, none by over 35 ms. Load is the likely cause of the rest, but no run on an
idle machine confirms that.

**The checker was too strict three times.** Each rule now follows the documents:

- A pipelined query may report `closed: false` because an earlier one, still running, needed that epoch.
- A Bolt transaction's epoch can expire at once, if closing resumes after a stall longer than the
  retention period (1 case).
- During a pause, `wait=accepted` is throttled at `max_unclosed_bytes` (57 cases, with a 4 MB budget).

`test_history.py` falsifies a real history in 12 ways, and requires the matching check to fail.

Not covered by these 14 runs: overload by queries, power loss (a kill keeps the page cache), wrong clocks, corruption, membership changes,
TLS and tokens.

## The interface, sentence by sentence

About 400 requests and commands, with curl, `http.client`, raw HTTP, the command line and the Python
driver: limits, codes, defaults and unusual but legal input.

| Deviation | Resolution |
| --- | --- |
| After a restore, a reset producer's different events got 200 and were dropped | Fixed: a backup carries the event hashes |
| After a restore, `positions` had an extra stream | Fixed |
| `reduce` over `range(1, 6000000)` with `timeout_ms` 50 replied after about 200 ms, and delayed another client by 196 ms | `max_expression_steps` went from 20 to 1 million. `range()` then still took 300 ms to be refused, and now takes 1 ms. The remaining bound is in `guarantees.md`. The cost: an expression that visits more list elements needs a higher setting. |
| `c['undeclared']` was null, so a typing error read as no match | Fixed for a literal key. Later also for a computed key. |
| A `float` refused 100000000000000000000, JavaScript's spelling of 1e20 | Fixed in events. As a query parameter it is still refused. |
| `toUpper('ß')` was `ẞ`, not `SS` | Fixed |
| Two wrong messages: the integer 1 was "the float 1"; after a restore, "the oldest readable epoch is 0" | Fixed |

Surprising, but documented and left unchanged: with three sequencers, one down and one restarted,
writes stall; `import` needs `--force` once any stream has events; a type error between literals is
`INVALID_QUERY`, not `EVALUATION_ERROR`.

## Review of the corrections to the simulation

The first four corrections in [simulation.md](simulation.md) leave the test as strict. The fifth keeps
every documented promise checked, with one small loss.

| Correction | Commit | Reason |
| --- | --- | --- |
| A failed single query does not bind the session | `cf83368` | The promise concerns epochs that a client sees, and an HTTP error has none. Each reply still passes through all checks, and each visible epoch still binds. A batch of one query is not simulated. |
| A joining server is cut off from the minority | `e2d75df` | It makes the check's precondition true. The check is unchanged. |
| A power loss spares the successor | `e2d75df` | `stop_with_failure` takes effect at once, so the intended power loss still occurs. It is skipped only if the server restarts at the same simulated instant. |
| Servers answer version requests | `cf83368` | It adds a handler that real nodes have, and changes no assertion. |
| The recovery check starts 2 s after the faults | `68cab81` | An injected disk operation can last that long, so the fault had not ended. The 20 s limit still counts from the same moment, and no assertion changed. The loss: every seed waits, also without a slow disk, so the final read no longer directly follows a recovery faster than 2 s. |

## Repeated after the last fixes

One run at `f5c0f9c`, on an otherwise idle 32-core machine, with 22 faults. Every check of contents,
order, age and the minority rule passed, including 35,952 row comparisons. The deadline check failed:
of 59,589 replies, 3 reached the client more than 50 ms after their timeout (57, 60 and 96 ms), and
51 others up to 33 ms after it. So machine load is not the whole explanation.

The three had a timeout of 50 ms and came within 2 s after a cut-off gateway had rejoined, while a Kafka
source lagged. The history cannot tell a stalled gateway loop from a stalled Python client. [deadlines.md](deadlines.md)
has the causes, the fix, and a change of the deadline check to the kernel's receive timestamps.

## Second round

Another model, which had written none of the system, repeated the check on the changes since `1e556e8`.

### What the check lacked

| New promise or code path | Addition |
| --- | --- |
| A gateway that starts later reads no epoch older than an acknowledged one | The check `acknowledged_stays_visible`, a falsified history for it, and the scenario `restart_without_partition` |
| SIGTERM loses nothing | `rolling_restart`: the leader, then every node |
| Deadlines and answers under query overload | `query_overload`: 96 connections send batches of 50 expensive queries for 8 s |
| Reads through shared memory | Runs with `pin_threads=true` and `polling_min_reads_per_second=1` |
| Pushed-down counts, sort bounds and group selection; worker threads | Five query templates |
| Edges without undo records | A third of the `LEASE` ids increase with time |

### Runs

All have HTTP, Bolt and Kafka clients and use `history.run --seconds 0`. The first three ran every
scenario, cut-offs included, while other work kept the 32-core machine at a load average of 48 to 162.

| Run | Commit | Faults | Replies with an epoch | Row comparisons | Messages through shared memory | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1. TCP, seed 11 | `a8a437b` | 34 | 32,485 | 148,589 | 0 | 2 of 147,830 deadlines |
| 2. Shared memory, seed 12 | `a8a437b` | 36 | 32,403 | 140,869 | over 623,000 | none |
| 3. Shared memory, seed 13, 5 sequencers, 44 million events, `max_unclosed_bytes=4000000` | `a8a437b` | 39 | 29,999 | 76,670 | over 389,000 | 1 of 107,153 deadlines; no fresh read during the paused partition |
| 4. As 1, only overload (twice), idle machine | `a8a437b` | 0 | 11,132 | 138,427 | 0 | none |
| 5. As 3, only overload, idle machine | `a8a437b` | 0 | 3,332 | 9,193 | over 80,000 | none |
| 6. TCP, seed 14, three scenarios, after the fix below | `c8b8943` | 4 | 10,642 | 18,959 | not read | none |

No run had a wrong row, a lost event, a decreasing epoch, an understated age or a write in a minority.
The new check passed 68,808 times in runs 1, 2, 3 and 6. Runs 1 to 3 loaded 171 checkpoints.

**The three late replies** were 50, 51 and 60 ms past a timeout of 50 ms, all during the overload.
Outside it, no reply was more than 9 ms late. The first two fall into one iteration of 84 ms on their
gateway, within a second in which five storage nodes also logged stalls. Runs 4 and 5 were made to separate
the overload from the other work on the machine. They had 15 late replies of 324,869, the worst by 11 ms. So the
overload alone costs milliseconds, and CPU contention is the likely cause of the rest.
[guarantees.md](../../docs/guarantees.md) now states both.

**Storage loops stall when an overload begins.** In run 3, iterations of all six storage nodes took up
to 751 ms, and `age_ms` reached 3,050. In run 5 the figures were 91 ms and 660. `ReadService` runs the
first slice of every interactive read as it arrives, with no limit per iteration. That would explain
it, but was not confirmed, and nothing was changed.

**No fresh read during the paused partition** is correct behavior that the documents omitted. The 4 MB
budget was full within a second, the Kafka source stopped at offset 255, and its lag counts toward
`age_ms`. Queries with `max_staleness_ms` got `STALE_SNAPSHOT`. The documents now say so; the check is
unchanged.

### Review of the server changes

**One defect: a query could abort a gateway.** HTTP and Bolt parse parameters under the default value
limits. A statement that moved to a worker thread decoded its copy under the configured limits, and
assumed success. With `max_value_depth=16`, `RETURN size(range(1, 100000)), $p IS NULL` and a deeper `$p`
ended the process; so did an unused 5 MB parameter with `max_value_bytes=4000000`. The defaults were not
affected. `87ffc14` fixes it, and both reproductions now get a reply.

Reading found no defect in the omitted undo records, checkpoint loading, parallel replay, the recorded
close, or the shared ring. For the pushdowns and clause rewrites, each query was compared with an
equivalent that prevents the optimization, such as the same query without `LIMIT`, or with `WITH * SKIP 0`
between its clauses. Six random graphs at `84d415a` had nulls, self-loops, parallel edges and 1 to 5
partitions, four of them split hubs. Of 5,172 comparisons, at two past epochs, none differed.

### Review of the changed tests

| Change | Verdict |
| --- | --- |
| The deadline check uses the kernel's receive timestamp | As strict toward the server. The start time and the allowance are unchanged, only the client's own delay is excluded, and a missing timestamp falls back to the time of the read. |
| `35731a7`, races in the cluster tests | As strict. A proxy now guarantees the interruption that the tests used to race for, and the restore test also asserts that it was partial. Assertions on the status, the console and metrics became waits for the same or a narrower condition. The losses: a kill always falls between two requests, and a briefly wrong status would pass. |
| `test_status_names_the_cause_first` | Stricter: both nodes must be in the first line while the symptom is shown, also for sequencers. |
| `SwapsReplicaOnlyAfterLearnerHasCaughtUp` waits 1 s first | As strict. A replica lags by time, so in a younger cluster an empty one counts as caught up. No assertion changed. |
| The simulator's top-2 probes | Correct: the two greatest rows of all streams are among each stream's two greatest. They are new, so nothing was loosened. |
| `max_reply_bytes` in `ExceededLimitsFailAndNameTheirSetting` | As strict: a larger limit with larger values, and the same error. |
| Removed tests of Unix-domain sockets, latency-aware replica choice and the direct merge of aggregates | Their code was removed too. |

No new test was found to depend on timing. On the loaded machine, 88 cluster tests from the changed files
passed twice on 2 CPUs, and so did `test_history.py`. The pinning and shutdown tests passed 7 times on 4 CPUs,
and the ring's unit tests 50 times on one. Two have small risks. The gateway case of `test_pinned_cluster.py`
takes about 25 s, most of it probably in one wait of at most 60 s, because half of its requests wait 2 s for
the paused gateway. The shared-memory case of `tcp_network_test.cc` would loop forever, not fail, where a
process cannot open its own `/proc/PID/fd`.

### Not covered by the second round

Power loss, wrong clocks, corruption, membership changes, TLS, secret rotation, Kafka sources in backups,
and deadlines over Bolt. A history permits a dropped connection, so it does not show that a stopping gateway
finishes its requests; `test_shutdown.py` does. No run used a sanitizer, and the runs' checkpoints are
small enough to load in one step.

## Third round

A third model, which had written none of the system, added the faults that the earlier rounds lacked,
and reviewed the changes since `a59c04e`.

### Additions

| Promise | Fault or client | New check |
| --- | --- | --- |
| Acknowledged events survive a power loss; a node stops after a failed sync | Each node has ext4 on a loop device. `EXT4_IOC_SHUTDOWN` without a journal flush discards what was not synced, after a SIGKILL or under the running process. | none needed |
| A corrupt disk costs only time | One to three files per node get a flipped bit, a zeroed page or another file's contents, or are truncated or deleted. One sequencer and two replicas of a partition at once, half of the time with all nodes down. | none needed |
| One wrong clock has no effect | The wall clocks of one sequencer and of all other roles jump by 3 s to 10 years, in both directions. Time namespaces put the monotonic clocks 100,000 s apart. | An epoch's time is at most 100 ms ahead of the true time and, when healthy, at most 2 s behind. |
| Nodes can be added and removed under load | Live and dead nodes of each role are replaced, and replicas are rebalanced, with faults during the moves. | The minority check follows the membership. During a change it covers only cut-off gateways. |
| TLS, tokens and their rotation | TLS on every link, the least privileged tokens, and both rotation procedures. Some requests have a missing, unknown, revoked or insufficient token, and carry an event that would change the rows. | They get 401 or 403. No log holds a token or the cluster secret. |
| Deadlines over Bolt | The official driver, with both spellings of the timeout | The time for which its thread was blocked in each statement |
| An invalid Kafka message is kept | | The quarantine finally holds exactly the invalid offsets. |

Wrong turns and controls:

- libfaketime 0.9.10 hangs at the start of a process that links jemalloc, so `clock_offset.c` replaces it.
  The nodes' log lines show the years 2017 and 2036, so it takes effect.
- To show that the power loss discards data, two runs made the nodes' syncs no-ops: all of them with
  libeatmydata, and then only `fdatasync`. Both runs failed, because the cluster did not recover.
- `cluster add-node` takes no token or certificate authority, so the scenarios use the procedure for real hosts.
- A five-minute history took over three minutes to check. Rows are now compared on all cores.
- A first summary gave 3,444 as the greatest `age_ms` under overload. It included `at_epoch` reads of old epochs, which
  the figures below exclude.
- **The check was wrong once.** Its TLS client read the start time before it encrypted the request, which
  releases the GIL, so a wait among 24 threads counted as the server's. The start time is now read directly
  before the `send`, as it effectively was without TLS. The allowance is unchanged. Of the runs below,
  the TLS runs at `a59c04e` and `36e2b61` have that error.

### Runs before the last changes

Each run had an 8-core virtual machine for 11 to 14 nodes and all clients, so the query overload saturates it.

| Commit | Runs | Faults | Replies with an epoch | Row comparisons | Violations |
| --- | --- | --- | --- | --- | --- |
| `a59c04e` | 8, of 200 to 300 s | 757 | 327,455 | 650,351 | 5 deadlines |
| `3a4ca39` | 5 | | | | All failed: storage nodes crashed (finding 2). |
| `36e2b61` | 5 | 309 | 177,662 | 764,899 | 41 deadlines; 2 errors on a healthy cluster (finding 3) |
| `dfb82c6` | 2, one with colocated gateways | 115 | 62,224 | 156,117 | 2 deadlines |

Every reply that was more than 50 ms late fell into a query overload. The runs at `a59c04e` had 177 million
events, at least 414 power losses of a node, at least 727 damaged files, 46 membership changes and 11
episodes of wrong clocks. No run had a wrong row, a lost event, a decreasing epoch, an understated age, a write in a
minority or an accepted invalid token.

### Runs at `4e7295a`, after the last changes

Each run has `--file-system ext4 --separate-clocks --seconds 0` and every scenario that its options allow. Shared memory
means `pin_threads=true` and `polling_min_reads_per_second=1`. Runs 1 and 2 shared a 32-core machine with each other
and with the test suite. The others each had an 8-core virtual machine.

| Run | Faults | Replies with an epoch | Row comparisons | Messages through shared memory | Latest reply, HTTP and Bolt | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1. TCP, TLS, seed 51 | 102 | 58,095 | 184,284 | 0 | 30 and 17 ms | none |
| 2. Shared memory, seed 52 | 61 | 54,046 | 190,953 | over 750,000 | 11 ms and none | none |
| 3. TCP, TLS, seed 21 | 107 | 50,550 | 141,808 | 0 | 94 and 7 ms | 7 deadlines |
| 4. Shared memory, TLS, seed 24, 5 sequencers, 3 storage nodes | 103 | 50,278 | 133,193 | over 201,000 | 42 ms and none | none |
| 5. TCP, seed 53, `max_delivery_bytes=2000`, `max_event_loop_steps=0`, `read_work_per_iteration=1` | 71 | 39,960 | 86,893 | 0 | 51 and 11 ms | 1 deadline |
| 6. Shared memory, seed 54, colocated gateways | 58 | 39,681 | 126,546 | over 236,000 | 62 and 7 ms | 1 deadline |

Together they had 94 million events, 167 power losses of a node, 21 failing disks, 102 damaged files, 21 membership changes
with 46 moved replicas, 6 episodes of wrong clocks, and 3 rotations each of the tokens and the cluster secret.

| Promise | Checks | Violations |
| --- | --- | --- |
| Rows, and the interleaving of streams | 885,904 | 0 |
| An acknowledgement covers its request, is visible, and stays visible | 1,156,152 | 0 |
| A request is visible whole or not at all | 1,344,590 | 0 |
| Epochs never decrease in a session; a Bolt transaction reads one | 291,265 | 0 |
| `age_ms` is an upper bound | 2,047,220 | 0 |
| An epoch's time follows the true time | 299,062 | 0 |
| No writes in a minority | 57,320 | 0 |
| Invalid tokens are refused | 4,674 | 0 |
| The quarantine is exact (1,168 messages) | 6 | 0 |
| Healthy: no error, and at most 2 s old | 6,452 | 0 |
| Deadlines over Bolt | 95,127 | 14 late; none by over 50 ms |
| Deadlines over HTTP | 1,131,683 | 775 late; 9 by over 50 ms |

The checks that this table omits passed too. The nine late replies all fell into the query overload on 8 cores, and runs 3,
5 and 6 therefore exit with 1. During the overloads, `age_ms` stayed at or below 450.

### The fix for query overload

`a59c04e` and `613b280` ran alternately, eight times each, on the same machines: half with TCP and half with
shared memory, without TLS, and with two overloads per run.

| Range over the runs | Before | After |
| --- | --- | --- |
| Long iterations of an event loop in the logs | 40 to 69 | 0 |
| Greatest `age_ms` of an overload | 311 to 2,752 | 230 to 302 |
| Latest reply, in ms past its timeout | 26 to 73 | 21 to 48 |
| Late replies, of 60,000 to 180,000 | 23 to 174 | 52 to 198 |

So the stalls are gone and freshness holds, but replies on a saturated host are still late as often. With TLS,
ext4 and 96 handshakes at the start of each overload, three further runs each had 3 replies that were 51 to
118 ms late. The history cannot tell how much of that is the wait for a CPU.
[guarantees.md](../../docs/guarantees.md) states this limit; the check still reports it.

### Findings

1. **Two new optimizations together gave wrong rows, or `INTERNAL`.** One completes a grouping on the storage
   node and runs the next stage there. The other forwards a row with a long evaluation to the gateway. A row of
   the next stage was then decoded as a row of the current one. With default settings, queries of the form
   `MATCH (a:A)-[:P]->() WITH a, count(*) AS m WHERE m > size(range(m, m + 20000)) - 20000 RETURN m ORDER BY m LIMIT 5`
   failed; with `max_event_loop_steps=0`, three queries returned wrong rows. Each change had passed its own tests. Reading
   the diffs suggested the defect, the comparison below confirmed it, and `b8a1bb8` fixes it.
2. **Storage nodes crashed with SIGSEGV at `3a4ca39`,** always at a page boundary, in all five runs and in
   `test_history.py`. A faster varint decoder read past the last record of an undo log chunk. `f95ca2d` had fixed
   it before this check reported it, and no later run had a crash.
3. **With `pin_threads`, a membership change puts two event loops on one CPU.** A node derives its CPU from
   its index in the configuration when it starts. After a storage node and a gateway were replaced, two pairs of
   nodes shared a CPU and two CPUs were idle. That probably explains why two scans missed a timeout of 500 ms on a
   healthy cluster; a shorter repetition showed the shared CPUs but no missed timeout. The code is unchanged, and
   [membership.md](../../docs/membership.md) now says to restart the host's nodes.

### Review of the server changes

The changes are mostly optimizations of queries and of the edge format, which the histories' small graph barely
reaches. So `tests/differential` sends the same random events and queries to a cluster of `a59c04e` and to one of the
new build. Its graph has hubs of thousands of edges, extreme integers and floats, nulls and deletes. Its queries
read past epochs, between restarts, with settings that force paging, hub splits and forwarding.

Before the fix of finding 1, 255 of 31,043 queries differed, all of the form above. After it, none of 28,237
did, and at `4e7295a` none of 30,874 (seeds 51 to 54, 61 to 64 and 71 to 74, for 80 s each).
A defect that `a59c04e` shares would not show. Reading found no other defect in the insert epochs, sketches,
prefilters, edge batches, aggregation of `OPTIONAL MATCH`, read backlog or delivery in parts.

### Review of the changed tests

| Change | Verdict |
| --- | --- |
| `CheckedLoad` waits 50 ms instead of 2 s for a paused gateway | No assertion changed. The loss: it no longer sees the reply to a request that it sent during a short pause. The histories still check those replies. |
| `IndexScansArePaged` lowers `max_reply_bytes` from 100 to 80 KiB | As strict: replies are smaller now, and the assertions are the same. |
| `CountsAreOfTheirEpochWhileLaterOnesAreApplied` compares with an earlier result | Stricter: that result must still start with the literal count, and it adds a sum. |
| The shared-memory case of `tcp_network_test.cc` | It now fails after 30 s instead of looping forever. |
| The simulation's new events, probes, settings and fault | Additions. A quarter of the events now go to the new edge type, so a seed has fewer of the others. |

All other changes add tests. None was found to depend on timing. The new cluster tests of the Kafka handover and of
delivery in parts, and the new benchmark test, passed 6 times on 2 CPUs; `test_pinned_cluster.py` passed twice on 4.

### Not covered

- A power loss within a block device: what ext4 has passed to the loop device is kept, and no sector is torn.
- Corruption while a node runs, and corruption of the `identity` file, after which a node refuses to start.
- Clocks that run at different rates, faults of Kafka brokers, backups under faults, and certificate renewal.
- A Bolt statement's lateness is a lower bound, because it excludes the time in which the client waited for a CPU.
- No history ran on several machines, or under a sanitizer.

## Fourth round

A model that had written none of the server checked the corrections to version 0.1.0, on a build of
`5dbd38b`. The 32-core machine had a load average of 25 to 80.

### New promises and their checks

The earlier promises and checks are unchanged.

| Promise | Scenario | Check |
| --- | --- | --- |
| A full disk stops no node, and the node recovers without a restart | `full_disks`, `overlap`; the filler now also takes the space that a node frees | `survives_limit`, and the wait for a healthy cluster |
| At a memory or disk limit, upserts get `THROTTLED` with the reason; deletes, reads and closing continue | `memory_limit`, `disk_limit` | `throttle_reason`, `deletes_at_limit`, `reads_at_limit` |
| A slow or lossy link costs only time | `slow_links` (2 to 20 Mbit/s), `packet_loss` (10 or 30%) | All earlier checks |
| A brief step of all clocks has no effect, also across restarts | `brief_clock_steps` | `epoch_time_not_ahead`, `epoch_time_not_behind`, `rows` |
| Any 1,000 different events conflict, however old | Every scenario | `refusal` |
| A reply counts its skipped events | Every scenario | `skipped_count` |
| Quarantined messages are a status problem until they are cleared | Every scenario | `quarantine_problem` |
| Each Kafka message is applied once across broker failures | `broker_restart` with `--real-kafka` | `rows`, `nothing_dropped`, `age_ms` |

### Histories

Seven runs with `--skip-timing` had 25 million events, 148,400 HTTP replies and 13,205 Bolt transactions
with an epoch, and 200 faults and operations. They had no violation. The checks included 300,971 of rows,
1,260,291 of `age_ms`, 355,456 of skipped counts, 17,035 of minorities, 26 of survival and 6 of throttle reasons.

The four longest were then checked with timing too. That showed the clock fault below, and one Bolt reply
that was 160 ms late. Load is the likely cause of the latter; only a run on an idle machine can confirm that.

```sh
scripts/build && scripts/install-clients
scripts/install-maven-packages tests/peers/kafka/pom.xml build/kafka
cd tests && output=$(mktemp -d)
run_history() {
  /usr/bin/python3 -m history.run --output-directory "$output/$1" --seconds 290 --seed "$@" >"$output/$1.txt" 2>&1
  echo "$output/$1.txt: exit status $?"
}
run_history 11 --separate-clocks --scenarios overlap,paused_partition,minority,restart_all,wrong_clocks,brief_clock_steps,restart_without_partition,overlap &
run_history 12 --scenarios memory_limit,disk_limit,full_disks,overlap,rolling_restart,query_overload &
run_history 13 --real-kafka --tls --scenarios slow_links,packet_loss,broker_restart,token_rotation,replace_gateway,overlap &
run_history 14 --file-system ext4 --sequencers 5 --scenarios power_loss,corruption,replace_storage,replace_sequencer,rebalance,overlap &
wait
```

The four runs used these commands with `--seconds 150`, and took up to 194 s.

### The known faults, with other inputs

About 300 queries, files and procedures went through HTTP, the command line, the Python driver, Chromium and
Apache Kafka. These deviated:

| Input | Result at `5dbd38b` |
| --- | --- |
| 100 connections pipeline 1,000 `GET /metrics` each and never read | The gateway exceeds 6 GB. Unread query results keep it below 340 MB. |
| A retention of one hour, `max_log_bytes` of 64 to 256 MiB, and 4 MB requests without pauses | Ingestion stops and had not resumed after 50 s. By reading, no trim point precedes the budget's index. |
| All sequencers restart while their clocks are two days behind | Epoch time falls up to 8.4 s behind, and recovers 13 s after the clocks do. |
| A Bolt transaction with a timeout of 50 ms and `max_staleness_ms` reads a paused partition | The driver retries for 30 s, because the immediate `UNAVAILABLE` is transient. |
| The same `PUT` after a halt at the tenth of 14 invalid messages; a topic of 5 invalid messages | The source runs and counts as fresh. |
| An unclean election between a backup and its restore | The restored source skips 90 messages. |
| A compacted topic with a transactional producer, across the upgrade | The source halts at a commit marker, although nothing was compacted. |
| `startNode(r).id = '1'`; `a[$key] > '1'` on integers | No rows instead of a type error |
| `""` as the id in several edge rows | They share one node. |
| Spark part files, of which only one has `\"` | The others keep `\\` as two characters. |
| 600 idle HTTP or Bolt connections to a gateway with 256 descriptors | It closes new HTTP connections. |

Nine of the ten reproduction scripts passed. The one for sustained overload, which pins CPUs, measured an
`age_ms` of 2,766 against its limit of 2,000, and 1,441 in a second run.

Of 221 client and cluster tests of version 0.1.0, 207 pass on this build, the examples included. Eight expect a
transient Bolt error for a timeout, three send `Host: h`, one expects a quarantined tombstone, one intercepts
the restore's former route, and one compares the settings page. Running Kafka sources, backups with sources,
and values of 55 and 70 MB from 0.1.0 survived the upgrade and a restore, except for the compacted topic above.

### Not covered by the fourth round

- cgroup and host memory limits, and memory limits of sequencers; only `RLIMIT_AS` of storage nodes was lowered.
- A replica that declines a read, other than by chance in the histories.
- Damage to a running replica's graph. A checkpoint with a changed value and valid checksums was detected at load.
- A frozen gateway that cannot reach the sequencers afterwards. With them, it answered from a new epoch.
- Slow links at production load on separate machines, and 100,000 streams.

## Fifth round

A model that had written none of the server checked the worker threads, the lists in time order, the
dictionary strings, the shared replicated indexes and the new planner rules. It found no wrong answer,
lost event or crash. Three of five histories failed the deadline checks.

### Histories at `9cfcf0e`

These are the fourth round's four commands, with `--set worker_threads=2`. Only the scenarios of seed 12 allow
`--colocate-gateways`, so a fifth run has it too:

```sh
run_history 15 --set worker_threads=2 --colocate-gateways --storage-nodes 3 --file-system ext4 \
  --scenarios overlap,minority,restart_all,power_loss,corruption,overlap
```

Each ran once. They shared the 32-core machine with each other and with lint and sanitizer jobs, at a load
average of 75 to 153. Together they had 29 million events and 379 faults and operations. The checks included
440,961 of rows, 1,572,755 of `age_ms`, 35,898 of minorities and 631,460 of deadlines.

| Seed | Replies with an epoch | Latest reply, HTTP and Bolt | Violations |
| --- | --- | --- | --- |
| 11 | 42,420 | 19 and 14 ms | none |
| 12, colocated | 48,896 | 213 and 35 ms | 58 deadlines |
| 13 | 43,519 | 178 and 189 ms | 10 deadlines, 2 of them over Bolt |
| 14 | 44,376 | 32 and 5 ms | none |
| 15, colocated | 31,546 | 135 and 18 ms | 3 deadlines |

The records suggest three causes:

- **Seed 12: the saturated host.** All 58 fell into a query overload. To test the worker threads as a cause,
  that scenario alone then ran alternately without and with them, three times each, at a load average of about 9.
  The latest replies were 37 to 46 ms late without workers, and 24 to 40 ms with them, so none was a violation.
  More replies were slightly late with workers: 118 to 146 per run, against 45 to 87.
- **Seed 13: the fault injector.** All 10 coincide with the end of a `slow_link` fault, and took about 200 ms
  longer than expected, which is TCP's minimum retransmission timeout. `limit_rate` ends by deleting the loopback
  device's queueing discipline, which probably drops the clients' queued packets too. No packet capture
  confirms that.
- **Seed 15: restarts.** All three came from a colocated gateway whose process had just restarted.
  The logs of that run have event loop iterations of up to 155 ms on those nodes.

The three seeds then ran again with the same binary, beside each other only, at a load average of about 20.
`limit_rate` now leaves the queueing discipline in place. None had a violation; the latest HTTP replies were
37 ms (seed 12), 2 ms (13) and 25 ms (15) late.

All ten reproduction scripts passed on the first attempt. The one for sustained overload measured an `age_ms` of 1,490.

### Exact answers on hubs

The histories' graph barely reaches the structures of long lists. One-off scripts, which are not in the repository,
tested them through HTTP. They ran on builds from shortly before `9cfcf0e`, except where the table names that commit.

| Comparison | Answers | Wrong |
| --- | --- | --- |
| A Python model of hubs with 20,000 to 200,000 edges per list; six runs, one at `9cfcf0e` | 83,987 | 0 |
| Random aggregates, filters and paths, against version 0.1.0 with the same events; both refused 683 | 46,036 | 0 |
| Replicated values after nine kills of a node with 12 partitions and no peer, at `9cfcf0e`; in six, `RLIMIT_DATA` made it load one checkpoint at a time | 75 | 0 |

- **The model's data.** UUID, other string, wide and small integer ids; late, future, equal, null and updated times; TTL;
  7,000 distinct strings; deletes and re-creations of edges, neighbours and hubs.
- **Its queries.** 19 forms under 5 kinds of window, at the newest and at older epochs, while updates arrived.
- **Each run** had kills of one and of all nodes, rebuilds from a peer, hub splits, demotion and promotion of indexes,
  and a restore into another partition count. One used the default layout, and five had two worker threads and
  colocated gateways. Two began with checkpoints of 0.1.0, one of them with split hubs. One added the
  time property, and three others, to edge types that already had long lists.
- **The random queries.** Version 0.1.0 has no `CALL`, so those queries were compared with another form on the
  new build. Hop forwarding needs a round trip of 400 µs, so two of the four runs had a queueing delay on their
  loopback device, with paused or killed nodes. Their metrics showed about 1,700 forwarded reads.

Two deviations of the fourth round were retested, and are fixed. With 100 connections that never read their
`GET /metrics` responses, the gateway peaks at 557 MB. With a retention of one hour, ingestion continues past
twice a `max_log_bytes` of 64 or 256 MiB.

### Not covered by the fifth round

- Hop forwarding under concurrent load or between machines. The histories do not assert that it occurs.
- Lists above 200,000 edges, and so the fallbacks at 262,144 changes and at 524,288 edges of a distinct count.

## Options and scenarios

In `tests`, `/usr/bin/python3 -m history.run --output-directory DIR` records and checks one history. `history.payments.run` does so for the
[payments workload](independent-check-of-0.3.0.md), and its `--help` lists its further options.

| Option | Effect |
| --- | --- |
| `--scenarios` | A list of those below; by default all that the other options allow |
| `--generated-layout` | The roles, failure domains and credentials that `config generate` plans for three hosts |
| `--sites` | Like `--generated-layout`, with six hosts at three sites and a round trip of 30 ms between them |
| `--recreate` | The cluster is created again from its configuration. A backup is restored into it while the clients run and all nodes are killed twice. |
| `--bulk-loads` | Begins with an import by three processes, and ends with a divided backup and its restore into another partition count, while processes and nodes are killed. Every reply must show none or all rows of a load. |
| `--tls` | TLS on every link, and tokens. Some requests have a missing, unknown, revoked or insufficient token. |
| `--file-system ext4` | Each node's data is on a loop device instead of a tmpfs, which allows power losses and failing disks. |
| `--real-kafka` | Apache Kafka instead of a mock cluster; run `scripts/test-peers` first |
| `--separate-clocks` | Each node has its own wall clock and monotonic clock. |
| `--sequencers`, `--storage-nodes`, `--colocate-gateways`, `--set NAME=VALUE` | The cluster; it has 6 partitions and 3 gateways |
| `--bulk-request-size`, `--client-delay-ms`, `--readers` | The load. With `--bulk-request-size 20000 --set max_unclosed_bytes=4000000`, ingestion is throttled. That also stops the Kafka source during `paused_partition`, whose check for fresh reads then fails; omit that scenario. |
| `--slack-ms`, `--skip-timing` | The allowance past a deadline (50 ms, judged by the kernel's receive timestamp), or no checks of deadlines and freshness |
| `--check-only` | Checks the existing history in the directory |

| Scenario | Faults |
| --- | --- |
| `overlap` | Up to 6 nodes at once are killed, paused or cut off, lose power, or get an old, empty, full, failing or corrupt disk. |
| `paused_partition`, `minority` | All replicas of a partition are paused; the leader, a gateway and a storage node are cut off. |
| `restart_all`, `restart_without_partition`, `rolling_restart` | SIGKILL for all nodes, of which one partition's may return late; SIGTERM for one at a time |
| `host_faults` | Each fault hits all nodes of a host. One host loses its disk while another is down. |
| `site_loss`, `self_repair` | The leader's site is cut off. A host is down until its replicas are rebuilt, and then gets them back. |
| `survivors` | One node of each role starts on its directory from before `--recreate`. |
| `power_loss` | All nodes, all sequencers or all storage nodes lose the writes that they have not synced. |
| `corruption` | Files of a sequencer and of two replicas get a flipped bit, a zeroed page or another file's contents, or are truncated or deleted. |
| `wrong_clocks` | The clocks of one sequencer and of all other roles jump by 3 s to 10 years, during `overlap`. |
| `replace_storage`, `replace_sequencer`, `replace_gateway`, `rebalance` | [Membership changes](../../docs/membership.md) of live and dead nodes, with faults while replicas move |
| `brief_clock_steps` | All clocks step for a few seconds, also while the sequencers restart. |
| `memory_limit`, `disk_limit`, `full_disks` | Memory or disk space runs short, and returns. |
| `slow_links`, `packet_loss`, `broker_restart` | Links are capped or lose packets; a Kafka broker restarts. |
| `token_rotation`, `secret_rotation` | The procedures of [security.md](../../docs/security.md) |
| `query_overload`, `healthy` | 4,800 expensive queries in flight; no fault |
