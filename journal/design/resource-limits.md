# Throttling on memory, disk space and slow partitions

All figures are from single runs on one 32-core machine with a load average of about 60.

## Memory

With 768 MiB of address space per replica, a producer of 1 KB nodes ended all three replicas, and
none could restart. Replicas are deterministic, so replication masks nothing here.

**A flag or a window.** A flag "memory is short" fails twice. Between two measurements the leader can
admit several requests of 64 MiB. And while the replicas are down it accepts `max_unclosed_bytes`,
which ends them again at each restart. So each node reports how many log bytes it can take after the
measured epoch, and the leader keeps the last report of a stalled partition's replicas. The conversion
assumes 8 bytes of memory per log byte, for an edge between two new nodes.

| Workload, `RLIMIT_AS` of 768 MiB | Result |
| --- | --- |
| 1 KB nodes | `THROTTLED` after 393,000 nodes, with 263 MiB available |
| Edges between new nodes, `wait=accepted` | `THROTTLED` after 2.16 million edges, with 257 MiB available; peak resident memory 459 MB, and 472 MB in a restart |
| One request of 60 MB | Not admitted even on an empty node. It exists in about five buffers on its way to the WAL and the graph, so a lower factor for large values would gain little. |

**Which node counts.** Following the majority, like the rest of the throttle, would let the fullest
replica be killed, perhaps together with its neighbors on the host. Letting it pause itself needs it to
know that the others can close without it, and a paused replica cannot apply the deletes that would help
it. So any replica's memory stops growth. A full disk is different: the node repeats its write and is
merely slow, so one disk that another program fills does not stop the cluster.

**Address space does not shrink.** jemalloc never unmaps, and the arena only called `MADV_DONTNEED`, so
under `RLIMIT_AS` ingestion could never have resumed. The monitor now subtracts jemalloc's free extents,
the arena unmaps empty regions, and it takes a region from the heap if `mmap` fails. `retain:false` would
have changed the allocator for every deployment.

**The replay.** It left out all sweeps, so it held every expired edge of the WAL. A sweep per batch would
be quadratic. It now runs maintenance whenever a partition has grown by an eighth, which never happens
for a large graph with a bounded WAL; the memory reserve includes that eighth. Under TTL churn a restart
peaks at 314 MB against 452 MB for the running replica. Before, it needed about twice as much as that one.

## Disk

A storage node frees disk space only by writing a checkpoint, so its reserve includes one. Spare segments
(up to 256 MiB) and the sequencer's 64 MiB segments would fill a small disk on their own, so both now
depend on the disk. No throttle helps against another program, hence the ballast file. With six nodes on
one 400 MiB tmpfs, filled once by the graph and once by `cat`, every node stayed up and restarted, deletes
were acknowledged, and upserts resumed.

## Slow partitions

"No epoch for 250 ms" counted as a stall, and a stall lifts the window, so overload lifted its own limit:
`age_ms` passed 22,000. No threshold separates the two, since an epoch can take any time. Replicas now
report whether anything blocks them.

That was expected to be the whole fix, but it was not:

| Change | Greatest `age_ms` |
| --- | --- |
| Slow is not stalled | 5,909 |
| Also, the minimum window is 1 s of the measured rate instead of a fixed 8 MiB | 1,870, 1,852, 1,603 |
| Also, a rate sample of few advances ends with one, so that one slow epoch is no peak | 1,345 to 1,653 in six runs |

8 MiB were 700,000 events with node deletes for 16 partitions, or five seconds. The fixed minimum existed
so that a latency above `target_lag_ms` does not shrink the window to nothing; twice the target does that
for latencies up to 1 s. The cost is a slow start: a burst on an idle cluster has one request or 256 KiB
in flight for its first 250 ms. A new leader starts from the log's recent rate instead.

Ending every sample with an advance gave 1,293 to 1,579 in six runs, but opened the window too slowly at a
latency of 700 ms. Extending only the samples without any advance gave 1,497 to 2,048 in three.

## The log's length

A copy that outlasted `catch_up_log_bytes` was discarded and repeated forever. A larger budget only moves
the boundary. A replica that makes progress now holds a lease on the log, bounded by the disk. Past that
bound the lease yields, because one slow replica must not stop ingestion.

A long `retention_ms` stopped ingestion at `max_log_bytes`. Advancing the horizon early would have been
the smallest fix, but it breaks the promise of `at_epoch`. Running replicas and gateways do not need the
log for old epochs, so it is trimmed past the horizon instead. At first a short disk had the same
effect. The simulation then found restarted gateways that answered `SNAPSHOT_EXPIRED` early under an
ordinary retention, so a short disk now throttles.

## Timeouts

A subscription gave up after 400 ms without a whole message, so a message that needs longer was sent
again forever. It now asks the transport whether bytes are arriving. That misses a message that is still
being sliced or is queued behind another subscription's, so the sequencer sends a keepalive in those two
cases. Counting any traffic from the sequencer was rejected: it would hide a lost subscription.
