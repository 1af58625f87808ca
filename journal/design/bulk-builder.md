# Building a partition from runs

## Problem

A bulk load gives each replica its rows as numbered runs, in any order. At full size that is 400 million half-edges, on a
machine with 4 to 8 cores and 24 GB of disk. The result must equal what the log would have produced, merge rules included. A
record has 42 bytes, so the records alone would take 17 GB per replica.

## Options

| Option | Verdict |
| --- | --- |
| Apply the runs in order once all have arrived | Exact by construction, but one thread, and the runs stay records. Not built |
| Keep packed runs in memory by bucket, and free each bucket once it is built | Built first, and dropped before its commit. The runs must be on the disk anyway to survive a restart, and reading them by bucket needs less memory |
| Sort by node and insert with the `EdgeWriter` in scratch stores | Blocks are encoded again as their fields widen, and undo positions would refer to the scratch store. Not built |
| Buckets on the disk, a counting sort in each, and blocks encoded once | Chosen |

## Design

- **Packing.** A row is a sequence of integer fields, each stored as its distance from its column's minimum in the run. The
  property tags form a linked list whose links are columns too, so regular rows spend no bit on them, and sparse rows pay only
  for the properties that they have. A neighbor is its 12-byte key, and a UUID has 16 bytes. The run's number gives the input
  order, so a row stores no position.
- **Headers.** A bucket's piece has about 150 rows at full size. The column descriptors are therefore stored once per run, in a
  bucket of their own.
- **Sorting.** One pass over a bucket counts the rows and values of each list, and a second writes them to their final
  addresses. Each list is then sorted alone. The address of a row's values breaks ties in input order.
- **Combining.** Rows are folded by the applier's `PropertyMerger` and TTL filter. Nodes, trees and list indexes come from the
  checkpoint loader's code. `bulk_build_test.cc` compares the graph hash with the applier's on random schemas and records, and
  again after later epochs.
- **Dictionaries.** Threads share the partition's dictionaries through a cache each. The codes depend on timing; the graph hash
  does not.

## Measurements

`recovery-bench` with 4 threads, on a host with a load average of 50 to 100 on 32 cores. Two runs each; times are CPU times.

| Figure | Standard, `--scale 0.2` | `--profile production --scale 0.05` |
| --- | --- | --- |
| Half-edges; nodes | 48 million; 0.8 million | 12 million; 1.6 million |
| Record, bytes per row | 40.5 | 90.3 |
| Runs, bytes per half-edge | 23.4 | 43.5 |
| Graph, bytes per half-edge | 19.2 | 51.5 |
| Checkpoint, bytes per half-edge | 16.5 | 41.8 |
| Build and hash, per half-edge | 370 and 490 ns | 2.0 and 2.1 µs |
| Splitting into one partition, per row | 1.2 and 1.5 µs | 2.0 and 2.4 µs |

With `--scale 100 --partitions 60 --run-stride 600`, the runs also had 23.4 bytes per half-edge, and splitting took 0.6 µs per
row. Projected to 400 million half-edges: 9.4 GB of runs, a graph of 7.7 GB, a checkpoint of 6.6 GB, and 40 to 50 s on 4 cores.
That time was too low: at scale 10 on 6 partitions, virtual machines with 4 cores took 71 to 130 s, reading included, after
3 minutes of sending. Their replicas had 7.7 GB. No function takes more than a fifth of the build, and it was not tuned further.

## Left open

- The aim for runs was 18 bytes per half-edge. Most rows have a random string id or its hash, of 12 to 16 bytes, which only a
  dictionary of all nodes could remove. So two full-size replicas need 25 GB of disk during a load.
- A node's rows are in one bucket, which takes 48 bytes per row and 16 per value while it is built: 0.5 GB for a hub of
  5 million payments, and about as much for each thread's ordinary bucket at full size.
- One thread writes the checkpoint, and waits for the disk in between.
