# Flush policy: when a gateway writes its sub-requests

## Problem

A profile at 40,000 queries/s on 12 storage nodes put 26 of a gateway's 75 µs per query in `send`:
4.5 calls at 5.5 µs, half of it waking the peer. The design's message-passing skeleton had gained a
factor of three in latency from a flush delay on a slow network. But a fixed delay is paid in every
round of every query, also on an idle cluster.

## Options

| Option | Idea |
| --- | --- |
| Immediate | One write per peer per loop iteration. A busy loop has long iterations, so it batches by itself. |
| Write budget | A leaky bucket of one write per 50 µs, with a burst of 128. The delay is zero within the budget, then grows with the number of busy peers up to 1 ms, or half the round trip up to 4 ms. Only read requests wait; replies batch because their requests arrive together. |
| Budget when busy | The same, phased in while the loop is over 50% busy, and always on a slow network. Added after closed-loop runs on a loaded machine suggested that the budget delayed queries while cores were idle. |
| Wake-up limit | Every busy loop sleeps for up to 100 µs without watching its sockets, so that senders wake nobody (commit 84f1034). |

## Measurements

`scripts/bench-transport`, scale 0.1, 60 partitions × 3, 40,000 queries/s and 250,000 events/s,
unpinned, on a quiet 32-core virtual machine. Each cell has three runs of 3 s, taken in turn.

| 12 storage nodes, 4 gateways | p50, ms | p99, ms | Gateway cores | Storage cores |
| --- | --- | --- | --- | --- |
| Immediate | 1.9, 1.3, 1.7 | 9.6, 6.1, 7.0 | 3.5, 3.5, 3.5 | 8.5, 7.8, 8.2 |
| Write budget | 1.7, 1.3, 2.5 | 10.1, 4.9, 14.2 | 3.6, 3.5, 3.5 | 7.8, 7.5, 7.7 |
| Budget when busy | 1.7, 1.2, 2.2 | 6.7, 5.7, 13.3 | 3.6, 3.5, 3.6 | 8.0, 7.3, 8.0 |
| Budget and wake-up limit | 1.9, 1.5, 2.0 | 17.2, 9.2, 7.9 | 3.6, 3.6, 3.6 | 7.8, 7.6, 7.9 |

| 180 storage nodes, 7 gateways | p50, ms | p99, ms | Gateway cores | Storage cores |
| --- | --- | --- | --- | --- |
| Immediate | 31, 8.0, 7.8 | 65, 23, 21 | 4.8, 6.0, 6.0 | 13.5, 13.6, 13.9 |
| Write budget | 23, 7.7, 9.2 | 53, 21, 24 | 5.1, 6.2, 6.1 | 13.2, 13.8, 14.2 |
| Budget when busy | 25, 8.1, 8.7 | 86, 23, 24 | 5.0, 6.1, 6.0 | 12.5, 13.5, 13.5 |
| Budget of 100 µs, up to 2 ms | 22, 8.8, 9.1 | 51, 22, 23 | 5.1, 5.9, 5.8 | 13.0, 12.9, 13.1 |

The host withheld CPU during the first run of the second table. Eight closed-loop clients on 12 storage
nodes got 11,400 to 14,100 queries/s under each of the first three options, so that run neither
reproduced the suspected loss nor shows a gain from the utilization rule.

## What was wrong

The guess was that the flush policy is the largest lever. On loopback it saves about 5% of the packed
storage nodes' CPU, and no latency that three runs can show. The gateways in these runs were over 80%
busy, so their iterations were already about as long as the delay. And with 60 peers, a millisecond of
one gateway's traffic is about one message per peer: a delay that batches well would use up the 10 ms
target over two or three rounds. The immediate variant always ran first after loading, so even the 5%
may include background work.

## Decision

The budget stays, applied when busy: it showed no cost beyond the noise, and it is the mechanism that
the skeleton found necessary on a slow network.
The wake-up limit is removed.

What remains on 180 nodes is the price of each write. `send` was 47% of a gateway's samples, because
loopback runs the receiver's TCP input (29%) and its wake-up (21% of the samples, within that) in the
sender. Neither `io_uring` nor `sendmmsg` would remove this, since entering the kernel is about 1%.
[local-transport](local-transport.md) continues with Unix-domain sockets and the writer thread.

## On a slow network

Variants alternated every 5 s on one loaded cluster of virtual machines at peak load. Each cell is the
median of the one-second p50 and p99, in ms. The 180-machine runs sent to the gateways in turn.

| Spacing, longest delay | 24 storage, 6 gateways (p99) | 24, 12 | 180, 9 | 180, 18 |
| --- | --- | --- | --- | --- |
| Default | 39 | 12, 29 | 50, 104 | 31, 77 |
| None | 38 | 12, 29 | | |
| 100 µs, 16 ms | | | 40, 106 | 31, 97 |
| 150 µs, 4 ms | 37 | 12, 28 | | |
| 200 µs, 16 ms | | | 49, 92 | 42, 70 |
| 400 µs, 4 ms (24) or 8 ms (180) | 39 | 14, 28 | 38, 89 | 33, 67 |

The skeleton's factor of three did not appear. A slow gateway's long iterations already batch its writes.
An 8 ms period took about 14% off p99 on 180 machines, but raised a fast gateway's median from 11 to
17 ms, since each round then lasts a whole period. More gateways did far better
([separate machines](separate-machines.md)), so the defaults stay.
