# The bulk load protocol

## Problem

A load through the log reached 0.6 to 0.9 million rows/s on separate machines, however many there were. Twelve billion edges,
or their restore, would take four to six hours. [bulk-builder.md](bulk-builder.md) covers the construction of a partition.

## Design

The load's state is a field of the catalog, so every role learns it from the log, and any gateway can continue a load.

| Step | Logged | What happens |
| --- | --- | --- |
| Begin | yes | Needs a cluster without streams. Gateways refuse queries and events; the leader admits no batch, schema change or move. |
| Run | only its index sizes | A gateway validates and splits it, and sends each server one message. Every partition stores a part of every run, if only an empty one, so a count and a sum of checksums identify a complete replica. |
| Share | yes | A loader states the totals of its runs. The last share seals the load. |
| Build | no | A replica fetches missing runs from peers, builds in memory, and reports its graph hash. |
| Commit | yes | Needs, for each partition, a majority with all runs on disk and equal hashes. Logs the hashes and the stream positions. |
| Install | no | The empty replica stops before the commit epoch. The built one applies that epoch, writes its checkpoint, replaces the empty one and removes its runs. A replica without runs copies a peer. The epoch closes as any other does. |

## Options

The rejected ones were not built, unless a row says so.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When to build | When the commit epoch is applied. It is simpler, but a graph that does not fit would leave a cluster that can neither go on nor abort. | Before the commit, with checks of memory and disk space |
| When to write the checkpoint | Before the commit. Its header needs the commit epoch's chain hash, so recovery would need a second kind of checkpoint. | After it; the runs are the durable copy meanwhile. No epoch closes for the time of a checkpoint. |
| Missed runs | Only copying the built partition. Each run is on a majority, but after three different failures no replica has all. | Repair of runs before the commit, a copy after it |
| Acknowledgement | At the majority. Under saturation the slowest replica would fall behind without bound. | Wait up to 5 s more for the others, unless they have failed |
| Run files | One per bucket: 128 syncs per acknowledgement. One per server: nothing can be removed until all its checkpoints exist. | One per partition, in segments ordered by bucket. The delay of a sync grows with the file, up to 500 ms, which lengthens the reads. |
| Index budget | Built first (14b1cd1): replicas summed what they had stored, and gateways demoted. With many loaders, most node rows would already be on their way to every server. | The leader counts a run's index bytes before its delivery, and the gateway splits it again after a demotion. |
| Builds per server | Built first: one at a time. 60 small partitions took 0.3 s each on one thread. | As many as have CPUs. The production profile at scale 0.1, 60 × 3 on three nodes, loaded in 17 s instead of 39 s (single runs on a loaded host). |

## Measurements

Scale 10 on 6 × 3, with one replica of 400 million half-edges on each of 18 machines of 4 cores; one run, from the nodes' logs:

| Phase | Time | Size per replica |
| --- | --- | --- |
| Begin to seal | 226 s | 9.1 to 9.6 GB of runs |
| Build | 57 to 130 s; the commit followed the seal by 100 s | |
| Checkpoint | 18 to 38 s | |
| Begin to a checkpoint on a majority of every partition | 357 s | |

At scales 0.1 and 0.2 on one machine, a half-edge took 22 bytes of runs and 17 of checkpoint in the standard profile, and 37 and
33 in the production profile. A server needs disk space for the runs of all its replicas and for one checkpoint.

## Bugs

One of the first 400 simulation seeds with a load never recovered. The empty replica was removed when the install began, so a
server with a full disk trimmed its WAL. After a power loss every replica restarted at epoch 0, behind the log, and waited for a
peer although it had all runs. The empty replica now stays until it is replaced.
`RestartsAfterFullDisksHavePreventedTheCheckpoints` fails without that, and 2,000 seeds with a load then passed.

## Left open

- Hubs are loaded unsplit, and are detected through later updates.
- Runs are repaired only after the seal. If two replicas lose their disks before it, the commit fails with `SEQUENCE_CONFLICT`, and
  the load must be aborted or its runs sent again.
- A replica uses its runs only if the log still reaches back to its position. If it does not, and the only replica with a
  checkpoint loses its disk, the cluster must be created again.
- The machines showed staleness spikes of 100 to 800 ms for 50 s after the load. The last checkpoints and the removal of the run
  files fall in that time; the cause was not isolated.

The measurements above are of commit 25a88fa. [bulk-load-invariants.md](bulk-load-invariants.md) has the later changes.
