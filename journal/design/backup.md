# Backup and restore

## Problem

A backup must be one closed epoch, taken online, possibly for longer than the 60 s that an epoch is
retained. It must restore into another partition count.

## What to copy

| Option | Verdict |
| --- | --- |
| Checkpoint files | Each replica has its own epoch, so the WALs would be needed too. |
| A checkpoint stream at one epoch, as for a recovering replica | Fast and already written. But it holds both halves of every edge and every replicated value, ties old backups to the in-memory layout, and cannot move to another replica halfway. |
| Cypher scans with `at_epoch` | No paging, so a result limit ends them; and the epoch expires. |
| **A logical export in pages** | Chosen. Each edge appears once, in the record format of the log. |

A page is an ordinary low-priority sub-request whose cursor is valid on every replica. So the backup
inherits slicing, deadlines, retries and failover from queries, and gateways and storage nodes hold no
state for it except a lease. The lease goes to all replicas. Leasing one would save two thirds of the
extra version memory, but the loss of that node would end the backup.

An edge knows only the hash of a remote endpoint's string id. Resolving it during the backup would
cost a remote read per edge. The restore instead joins edges with the backup's nodes in a hash table.
That table is the restore's only large allocation; at 256 million string ids it would need about
18 GB (projected, not measured).

## How to load

(Since replaced by binary records; see [restore-state.md](restore-state.md).)
Restore sends JSON events to a stream, as `import` does. A binary route would save the parsing, but
would be a second way into the log that must be validated as strictly as the first. With a stream,
throttling, exactly-once and resuming come for free, and hubs are split again for the new partition
count. Stream positions are raised last, so that a producer that starts early gets `SEQUENCE_GAP`
instead of having its newer values overwritten.

## Epoch numbers

The first idea was the backup's epoch plus a large constant. That fails when one backup is restored
twice: the second cluster repeats the numbers of the first, which clients have seen. The current time
in microseconds is above every number that any earlier cluster can have reached, at no more than
1,000 epochs per second, and stays below 2^53. The constant remains as a floor against a wrong clock.

## What the independent check found

- The first version restored only positions. A producer that had been reset then got 200 for different
  events, which were dropped. I had documented this as a limit, but it breaks a promise. The hashes live
  in the sequencers and only for the newest epoch, so the order is now reversed: the backup takes the
  streams' states and the schema from the leader's newest epoch, waits until it closes, and exports that
  epoch. The hashes cover encoded records, so the restore also refuses a cluster with another schema.
- The restore's own stream appeared in `positions`. Deleting it at the end was rejected: a delayed
  duplicate of its first request would then be accepted again and overwrite newer values. It is kept,
  under a reserved prefix that positions and the status omit.

## Kafka sources

The first version saved a source's offsets and not its definition, which may hold passwords. An operator
who had lost the old cluster had to remember it, and repeating an original `"start": "latest"` silently
skipped every message since the backup.

| Option | Verdict |
| --- | --- |
| Save the definition with its secrets, and start it on restore | Backups are not encrypted, and the API never returns a secret. A trial restore would also start to read the production topic. |
| **Save it redacted, and print it on restore** | Chosen. A `PUT` refuses the placeholder. |

The sources are read before the backup's epoch is chosen, and their next offsets become `start`. Those
are at most the offsets at that epoch, and a source continues at the larger of the two. `"earliest"`
alone would be wrong for a partition with no message since a `"latest"` start: it has no saved offset.

## Measurements

| Graph, one replica, busy 32-core machine | Size | Backup | Verify | Restore | First load |
| --- | --- | --- | --- | --- | --- |
| Scale 0.1, 8 to 5 partitions (load average 48) | 253 MiB | 1.5 s | 0.3 s | 6.0 s | 4.8 s |
| Scale 1, 60 to 24 partitions (above 110) | 2,556 MiB | 16 s | 30 s | 142 s | 176 s |

Single runs. The count and sum of all payments were equal before and after. The effect on queries is in
[read-scheduling.md](read-scheduling.md).

## Backup time under load

Beside checkout, a backup took four times as long as on the idle cluster (5.4 s against 1.4 s at scale 0.1),
because a node that serves short reads exports in a fifth of its time. With four partitions at once, that
is 0.8 cores of the whole cluster. Its first second also had a p99 of 24 ms, and I suspected the client:
it is not pinned, and every core but three has a polling event loop.

One run of `scripts/bench-interference --scale 0.1 --partitions 60`, 180 processes at peak load, with
the variants as alternating phases. p99 is the median of the one-second values.

| Client | Threads | Backup, s | p99, ms | Worst second, ms |
| --- | --- | --- | --- | --- |
| None | | | 1.6, 1.3, 1.5 | 1.7 |
| On any core | 4 | 4.1, 4.4 | 1.9, 2.5 | 2.6 |
| On the sequencers' cores | 4 | 5.1, 4.5 | 3.1, 2.2 | 4.7 |
| `SCHED_IDLE` | 4 | 4.3, 4.9 | 2.0, 2.5 | 3.1 |
| On the sequencers' cores | 12 | 1.7, 1.6 | 2.9, 2.6 | 2.9 |
| `SCHED_IDLE` | 12 | 1.8 | 3.4 | 3.6 |

The guess was wrong: the client's placement changes nothing, and the 24 ms did not recur in nine
backups, so its cause is unknown. Twelve threads are 2.6 times as fast for about 0.6 ms more p99, and
each node's share stays limited. They are now the default, which also shortens the lease.
