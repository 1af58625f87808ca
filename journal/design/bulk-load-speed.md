# Bulk loads on a pinned cluster

## Problem

On 180 storage processes, `import` of scale 1 reached 1.88 million edges/s against a target of 2 million. The benchmark's
load over HTTP took 122 to 128 s, where the tag `baseline` took 108 s.

I suspected apply, and was wrong: it took the same time per record before and after this work. During a load, a third to a
half of the machine was idle. `pin_threads` divides the CPUs for queries: 16 or 18 of 32 for storage, one for each gateway,
and three for the sequencers and all workers. A load saturates the first and the last group, and leaves the gateways idle.

## Steps

Single runs on 60 partitions × 3, in the order of the work. Imports had 3 sequencers, and HTTP loads 5. The cost of a page
fault on this host varies between runs, so small differences mean nothing.

| Finding | Change | Result |
| --- | --- | --- |
| The benchmark's requests are just under 1 MiB, so they were parsed on the three shared CPUs. | A gateway that has answered no query for 1 s chooses the workers by its backlog. | Not measured alone: the run without it was disturbed. With it, 1.2 to 1.3 million edges/s at scales 0.1 and 0.12. |
| The first touch of huge pages, for 180 replicas, was 15% to 23% of the shared CPUs. | During a load, unpinned workers prepare them. | HTTP: 1.48 million at scale 0.15. Import of scale 1: 1.59 million, with 8 gateways. |
| Ten pinned loops share a CPU, and each yields after 60 records. At scale 0.4, an import reached 1.62 million pinned and 2.19 million unpinned, and storage used 401 and 320 s of CPU time. | A storage loop that falls behind a load leaves its CPU until the load ends. | Import of scale 1: 1.69 million. The leader's loop was now always runnable: 65% on a CPU and 30% waiting for one. |
| Parsing and slicing could also run on the sequencers' CPUs. A sixth of the leader's time was page faults, and an eighth was cache misses in copying slices. | Unpinned workers stay off those CPUs; the sequencer's main arena keeps large free extents; both cache lines of a record are prefetched. | **Import: 2.17 million (55.3 s). HTTP: 75.9 s.** The sequencers' CPU time in the import fell from 195 to 143 s. The three were not measured separately. |

The page faults had a cause that [write-path.md](write-path.md) believed fixed. `oversize_threshold:0` does not reach the
first arena of jemalloc 5.3.0, which the event loop uses: `arena.0.oversize_threshold` still read 8 MB.

## Telling a load from a stream

A loop that leaves its CPU delays the loops that poll for queries, so a live stream must not cause it.

| Signal | Verdict |
| --- | --- |
| No reads on this node | Two of three replicas get no reads at peak load either. |
| Large epochs, or a late apply | Also true of a replica that catches up. |
| Huge pages used within 5 s of each other | Tried first. Building a hub's fragment could look the same. |
| **Net growth of 8,000 nodes and half-edges per second of the epochs' timestamps, and an epoch 50 ms late** | Chosen. By calculation the benchmark's stream adds about 1,500 at 1,000,000 events/s, and a load 50,000 or more. |

The delay is needed only to begin: without that, the loop would return to its CPU as soon as it had caught up. Query latency
during a bulk load was not measured.

## What limits a load now

In the last import, 30% of the CPU time was idle, the disk was 70% to 100% busy at about 1 GB/s, and the leader's loop was
runnable 75% to 90% of the time. Validation takes about 4 of the 55 s. Over HTTP, the five sequencers keep their three CPUs
85% busy.
