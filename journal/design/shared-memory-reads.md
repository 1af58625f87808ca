# Reads through polled shared memory

## Problem

On one machine with 180 storage processes, p99 was 14 to 15 ms against a target of 10, and the packed
cluster could not answer 200,000 queries/s. [local-transport](local-transport.md) had concluded that
the floor is one wake-up per sub-request. That holds only if the receiver sleeps.

A two-thread test on the 32-core virtual machine, with one 8-byte TCP message per millisecond and a
busy host, gave the price of sleeping:

| Receiver | `send`, p50 | Delivery, p50 | Delivery, p99 |
| --- | --- | --- | --- |
| Asleep, its CPU halted | 28 µs | 88 µs | 4,143 µs |
| Asleep, its CPU running an idle-priority loop | 26 µs | 41 µs | 3,462 µs |
| Polling | 9 µs | 10 µs | 83 µs |

A halted virtual CPU needs the host's scheduler before it runs again, and a query waits for six such
wake-ups in each direction.

## Trials

All variants were compiled into one binary and switched every 2 s through a shared file, during one
run at 40,000 queries/s and 250,000 events/s (180 processes, pinned, scale 0.1). That removes restarts,
and most of the host's drift, from a comparison. The host was busy, so p50 says more than p99.

| Over TCP | p50, ms | Median one-second p99, ms | Storage cores |
| --- | --- | --- | --- |
| Unchanged | 5.6 | 25 | 14.2 |
| `timerfd` instead of a timeout on each wait | 6.0 | 29 | 13.8 |
| All gateways read the same replica | 6.0 | 29 | 12.5 |
| The same, and all flush on aligned 1 ms ticks | 5.6 | 23 | 11.7 |
| Only gateways and the driver poll | 5.0 | 22 | 13.8 |
| All 180 poll, yielding in every iteration | 5.3 | 73 | 19.1 |
| Same replica, polling, yielding, no write pacing | 1.1 | 12 | 19.0 |

| With rings; each row adds to the last | p50, ms | Median one-second p99, ms |
| --- | --- | --- |
| Unchanged | 9.0 | 35 |
| Polling, yielding and shared memory | 1.0 | 11 |
| All gateways read the same replica | 0.62 | 12 |
| Apply in slices a fifth as long | 0.64 | 8.9 |
| Replicas that serve no reads yield between those slices | 0.31 | 6.2 |
| Deliveries spread over 33 ms instead of 18 (not adopted: 6 ms more staleness) | 0.31 | 6.8 |

## Design

| Choice | Alternative | Reason |
| --- | --- | --- |
| A ring is open only while its reader polls, and a write to a closed ring goes over TCP | A ring with a doorbell | No second wake-up path, and at low load nothing changes. One compare-and-swap on the write position orders a write against a close. |
| Only reads use rings | All messages | Reads are idempotent and may be reordered, which the simulation already does. Consensus and delivery keep one ordered channel. |
| Every ring closes each 50 ms, and a TCP message reopens it | A heartbeat | A packet filter on loopback still cuts a node off. The Unix-domain option silently defeated such a fault test. It is removed; commit 64dfc52 has it. |
| A sealed `memfd`, opened through `/proc` | A file in `/dev/shm` | It has no name to leak after a crash, and cannot be truncated under a mapping. |
| `sched_yield` before each iteration | Spinning | Ten processes share a core. They take turns without interrupts. |
| A replica that lacks a closed epoch tells the gateway, which hedges at once | Wait for the hedge delay | With the wake-ups gone, held reads were the largest part of the packed tail: about 220 a second waited over 2 ms. Alone, in three alternating pairs of 4 s (packed, scale 0.1, `5a02445`), p99 was 0.56, 2.8 and 1.9 ms without it, and 0.46, 7.0 and 0.50 with it. The driver was itself delayed in the second pair, so this suggests a gain but does not prove one. |

## What failed

**Polling without pinning is far worse than sleeping:** p50 145 ms against 15, with 29 cores in
storage and 3.3 in the gateways. Every CPU looks equally busy, so the kernel cannot find room for the
threads that have work. Hence a loop polls only if it is pinned, and pinning moved from the benchmark
into the product ([cpu-scheduling](cpu-scheduling.md)). `cluster start` enables it only for a cluster
that is sized to take the whole machine, because two pinned clusters would choose the same CPUs.

**Suspending polling after one bad window.** A polling thread cannot preempt a thread that never
yields, so polling is suspended when yields take long. At first one window sufficed, and a pause by
the hypervisor also triggered it, sending a loaded cluster back to the slower path. It now takes four.

## Result

Three alternating runs of each commit on a machine with a steady CPU share, scale 0.1, all checked
answers right. `64dfc52` was pinned by the benchmark. The driver of `6f5d198` also polls; in the trials,
that alone took a packed p50 from 0.39 to 0.10 ms and left p99 unchanged.

| | `64dfc52` | `6f5d198` |
| --- | --- | --- |
| 180 processes: p50, ms | 3.4, 4.0, 3.3 | 0.23, 0.24, 0.25 |
| 180 processes: p99, ms | 14.7, 15.1, 13.6 | 3.7, 3.6, 4.4 |
| Packed: p99, ms | 2.3, 2.3, 2.4 | 0.74, 0.90, 0.83 |
| Packed, 200,000 queries/s offered: answers/s | 182,116, 171,970, 197,722 | all |
| The same: p99, ms | over 200 | 2.9, 3.5, 2.9 |
| Server cores at 40,000 queries/s: 180; packed | 21.6; 14.6 | 27.4; 26.5 |

The price is the last row: a polling node uses its CPU's idle time. By the loops' own idle counters, the
packed gateways are about 25% busy at that load, and the storage nodes 33%.

Nothing here hides a host that withholds CPUs. In a 40 s packed run, the one-second p99 was 1.0 to
2.8 ms while under one core was stolen, and 12 to 24 ms in the worst seconds, with up to five. So
`scripts/bench` now reports stolen time.

Nodes on different hosts gain nothing from this.

## Beside other programs

180 processes, with a driver that is neither pinned nor polling; p99 in ms, three alternating runs each.

| | Unpinned cluster | Pinned cluster |
| --- | --- | --- |
| Nothing else runs | 15.6, 16.6, 13.1 | 4.9, 3.4, 3.6 |
| Six busy loops run | 24, 32, 19 | 84, 47, 44 |

Programs that need more than the free tenth of the CPUs make pinning a loss. Over half of that latency
is the driver's own wait for a CPU.
