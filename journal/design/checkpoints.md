# Checkpoints and replica recovery

## Problem

Checkpoints bound the WAL, and so disk use and restart time. They must not delay reads or the syncs
that close epochs, and every epoch of the retention period must be readable after a restart of all
nodes, although a checkpoint holds no old versions.

## Which epoch

| Option | Verdict |
| --- | --- |
| The latest epoch, replacing the previous checkpoint | Cheapest to write, but a restart loses the last 60 s of snapshots, possibly including the closed epoch. |
| The latest epoch, used only once the horizon has passed it | Correct, and replays as much WAL as the next option, but keeps two checkpoints per partition. |
| `fork` and copy-on-write | No slicing needed, but it does not run in the simulator, and a write to a huge page copies 2 MiB. |
| **The horizon, written in slices from the live multi-version store** | Chosen. It holds the horizon back while it runs. |

Checkpoints are whole, not differences. The benchmark changes random edges all over the graph, so a
difference by blocks would not be much smaller; I did not measure this. Instead the trigger scales
with the graph: a checkpoint starts when it would release a WAL of 50% to 75% of the graph's size.
[write-path.md](write-path.md) later raised that, and spread the checkpoints over time.

## The effect on queries

`scripts/bench-interference --scale 0.1 --partitions 60 --phase-seconds 4 --seconds 18`, 180 storage
processes at peak rates, retention 8 s, on an otherwise idle 32-core machine, alternating. The four
gateways were saturated, which sets the level; the figure is the median of the one-second p99s.

| Checkpoints per run | Query p99, ms | Storage cores |
| --- | --- | --- |
| 0 | 157 (the host withheld CPU), 40, 28 | not recorded, 13.2, 13.4 |
| 571, 555, 549 | 31, 32, 33 | 13.0, 13.5, 13.4 |

So writing in slices does not move the p99 beyond the spread between runs.

## The effect on staleness

At scale 1, staleness p99 was 557 ms against a median of 65 ms. For a retention period after an import,
the horizon moves through the import's WAL, and every node writes one checkpoint after another. The
limit of 32 MiB/s per node means nothing when 180 nodes share a disk.

A lower fixed limit would starve a large node on a disk of its own. So a checkpoint now pauses until
its waiting for the disk is 3% of its time, which lets processes back off without knowing of each
other. It does not pause until it has written four times the WAL's growth, because it pins the horizon.

`scripts/bench --scale 0.25 --partitions 60 --query-rate 4000 --seconds 25`, with `retention_ms` 20,000
and `checkpoint_min_wal_bytes` 4,000,000, on a machine that other work was using (load average 55 to 200):

| `checkpoint_disk_percent` | Staleness p99 of the median second, ms | Of the whole run, ms |
| --- | --- | --- |
| 100 (no pauses) | 95, 119 | 389, 2,327 |
| 3 | 63, 71, 406, 81, 85 | 119, 606, 1,802, 86, 295 |

This suggests a gain and does not prove one. My guess that every stall was the disk was wrong: in the
run with 1,802 ms I sampled the threads' kernel stacks, and the worst seconds had almost no thread
waiting for the disk. In the run with 295 ms, the stall coincided with the sequencers waiting 60% to
80% of the time for a CPU. The 1,802 ms remain unexplained; the comparison needs an idle machine.

The same commit raised the number of WAL segments kept for reuse from 4 to 16, since a trim releases
about ten. Both rows above include that.

## Copying from a peer

The source serializes from memory instead of sending its checkpoint file. The file may be minutes
older than the start of the sequencers' log, so the receiver would need the source's WAL too: a second
protocol. The receiver pulls 1 MiB batches and writes them as its own checkpoint while it loads them.

The first attempt copies the horizon, so that the new replica has every retained epoch. That races with
log trimming; if it loses, the next attempt copies the closed epoch. In the runs above, a node with an
empty disk was serving again 1.2 and 1.3 s after it was killed, of which 1 s is the script's sleeping,
and the p99 meanwhile was 36 and 45 ms (a partition of 400,000 adjacency entries).

## Bugs

- `CopiesDespiteDeadPeerAndLostMessages`: the receiver gave up on a peer after 2 s without a batch, so a
  copy from a slow or rate-limited source restarted forever. The source now answers a repeated request
  with `TransferPending`. The same test then showed that four lost messages in a row still abandoned a
  peer that had already answered.
- Found by reading the query code: a replay reaches a hub's cutover long before the background build of
  its fragment ends. After a restart of all nodes, some epochs would have been unreadable on every
  replica. The design let such a replica decline reads; now it finishes the fragment before it applies
  the cutover, which removes the state altogether. `BuildsFragmentBeforeApplyingCutover` covers it.

## Pacing at full size

Found by arithmetic, before any run. A replica of 400 million half-edges logs about 0.4 MB/s at peak. A round starts at 192 to
288 MiB of WAL and is overdue at 384 MiB, 4 to 9 minutes later. At 3% of a disk that writes 190 MB/s, its 6.6 GB take 19 minutes.
So every round would have ended at full speed, beside the syncs that close epochs. A round now skips its pauses and its rate limit
whenever it has used more of its allowance of WAL than it has written of the graph. That needs about 20 to 35 MB/s at full size.
`PacedCheckpointEndsBeforeWalReachesItsLimit` covers it.
