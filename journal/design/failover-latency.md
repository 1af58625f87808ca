# Query latency during a failover

## Problem

With the leader paused at peak load, the worst second had a query p99 of 68 ms against a target of 50 ms.
Queries need no leader, so they should not have noticed. A paused gateway stalled the stream for 614 ms.

## Cause

A trace in steps of 100 ms, with 180 storage processes, 40,000 queries/s and 250,000 events/s:

| Seconds after the pause | Storage CPUs busy | Queries above 30 ms, of 4,000 per step | Hedges of one gateway per step |
| --- | --- | --- | --- |
| Before | 71-82% | 8-17 | 4-16 |
| 0.0-0.5, no leader | 61-82% | 9-206 | 0-2 |
| 0.5-0.8, the backlog is applied | 89-95% | 419-1,585 | 5-6 |
| 0.8-1.3 | 61-84% | 6-36 | 0-6 |

The first guess was that reads waited for replicas which still followed the paused member. That would
show as hedges. Instead the new leader admits half a second of events at once, every storage process
becomes runnable together, and reads wait for a core.

## Pacing the backlog

| Option | Consequence |
| --- | --- |
| Limit the share of a storage loop that applies events | Ten processes share a core, so no limit per process fits both that and a machine per node. |
| Limit the growth of the ingestion rate at all times | It slows the start of every bulk load. |
| **Limit the rate only after a short interruption of a steady flow** | Built. |

After an interruption of 0.1 to 1 s, the leader admits 1.5 times the earlier rate (`catch_up_rate_percent`) until that
backlog is repaid, for at most 2 s. The rate comes from the log, so a new leader knows it. Light ingestion is exempt.

Ten pauses of the leader on one cluster, alternating: 60 storage processes on 12 cores, 12,000 queries/s,
250,000 events/s. The host took CPU time from the machine, which decided more than the setting did, so the runs are sorted by it.

| Stolen CPU time in 3 s | Without pacing: worst second's p99 | With pacing |
| --- | --- | --- |
| 0.3-0.4 s | 74 ms | 32 ms |
| 2.2-2.4 s | 58 ms | 33 ms |
| 4-8 s | 28, 135 ms | 52, 35 ms |
| 18-23 s | 207 ms | 328 ms |

In the first two rows the worst staleness was also lower (438-442 against 533-549 ms), probably because the first epoch is small,
but the next second was staler (287-307 against 193-274 ms).

Eight pauses with 180 processes on all 32 cores, with reads through shared memory, showed no gain: 7 to 30 ms in the second of
the catch-up without pacing, and 17 to 106 ms with it. Those with pacing happened to lose 8 to 25 s of CPU time, the others
4 to 9 s, so that comparison decides nothing.

## A paused gateway

The cluster cannot help: the stream's next batch is inside the paused process, and only the producer has a copy. The
benchmark's producer waited a fixed 400 ms before it sent the batch elsewhere. It now waits four of its usual intervals
between confirmations, and at least 100 ms. A false alarm costs only a repeated batch. The worst second's staleness was 360
and 393 ms in two runs, against 623 ms in one before.

## Cutting off a node, and slowing its disk

`scripts/bench` must affect one process among 190 on one loopback interface and one disk.

- **Cut-off.** The node is restarted with its own group id. nftables learns its outgoing connections from that id, and drops
  their packets, and those of its listening port, on input. Dropping on output would tell TCP at once. Connection tracking is avoided,
  since it would slow all loopback traffic.
- **Slow disk.** A preloaded library delays each sync by 400 ms. Limiting a block device would also slow the other nodes, which
  share the file system's journal.

With 180 storage processes, 20,000 queries/s and 125,000 events/s at `9d393ec`:

| Fault | Failed queries | Worst second: p99; staleness | Stolen CPU time |
| --- | --- | --- | --- |
| Storage node cut off | 0 | 4; 73 ms | 4 s |
| The same, three more runs | 0 to 0.1% | 49-221; 195-406 ms | 7-14 s |
| Storage node's disk slow | 0 | 3; 68 ms | 3 s |
| Leader cut off | 0 | 10; 459 ms | 3 s |
| Leader's disk slow | 0 | 33; 137 ms | 13 s |

Where stolen time was sampled every 100 ms, each slow step had lost 8 to 32% of the machine, at no fixed time after the
fault. These faults showed no defect. A leader with a slow disk stays the leader: the others commit without its write.
