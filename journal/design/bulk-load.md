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
- A replica uses its runs only if the log still reaches back to its position, which the sequencers ensure for
  100,000 epochs after the seal ([R26](../bugs/R26-load-stranded-by-a-trimmed-log.md)).
- The machines showed staleness spikes of 100 to 800 ms for 50 s after the load. The last checkpoints and the removal of the run
  files fall in that time; the cause was not isolated.

The measurements above are of commit 25a88fa. [bulk-load-invariants.md](bulk-load-invariants.md) has the later changes.

## Steps, limits and routes at cluster version 4

A load needs [cluster version](../../docs/formats.md#the-cluster-version) 4, and a cluster without streams, Kafka
sources or an earlier load. Otherwise its first request fails with `INVALID_REQUEST` and the field
`bulk_load_refused`.

A **run** is a numbered sequence of upserts. A **share** is the set of runs of one loader process.

| Step | Phase in the status | What happens |
| --- | --- | --- |
| Begin | `receiving` | The catalog records the load's stream name and its number of shares, at most 1,024. |
| Run | `receiving` | A gateway validates the run, splits it by partition, and sends it to the replicas. It replies once a majority of every partition has it on disk. |
| Share | `receiving` | A loader states the count and the checksums of its runs. It may name a stream whose position the commit sets to 1. The last share seals the load. |
| Build | `building` | Each replica fetches missing runs from its peers, builds its partition in memory, and reports the graph's hash. |
| Commit | `committing` | Once a majority of every partition has equal hashes, the log records them, and sets the stream's position to the row count. |
| Install | `committed` | Each replica writes a checkpoint and removes its runs. A replica without runs copies a peer. The epoch closes like any other. |

Every request is idempotent and may go to any gateway. Rows count as saved only in the phase `committed`.

The load of a restore carries the backup's schema. Runs and builds use it, and it replaces the cluster's in the commit epoch.
The leader then refuses every batch that a gateway encoded under an earlier catalog, with `UNAVAILABLE`.

| Request | Outcome |
| --- | --- |
| Queries, events, `/readyz` | `UNAVAILABLE`, with the field `loading_since_epoch` |
| A schema change, a new Kafka source | `UNAVAILABLE` |
| Another load or restore | `INVALID_REQUEST` |
| Replica moves | They wait until the load ends. |

Hubs are loaded unsplit, and are split after later updates. If the loaded values exceed
`max_replicated_index_bytes`, the largest indexes become partition-local.

| Condition | Effect |
| --- | --- |
| A storage server has less than half of its [memory reserve](../../docs/resource-limits.md) left | It stores no run and stops its builds, which it repeats every 5 s. Without a majority, the request fails with `LIMIT_EXCEEDED`. After the commit, a build has the limits of a restart, and may leave out the indexes. |
| The runs, or the checkpoints that replace them, do not fit beside the disk reserve | Without a majority, the run or the commit fails with `LIMIT_EXCEEDED`. A server needs room for its runs or its graphs, whichever are larger, and for one more partition. |
| A gateway or the retained catalogs are short of memory | `THROTTLED` |
| Epoch time is [ahead of the sequencers' clocks](../../docs/sequencer.md#time), and the schema has a `ttl` | The load is neither begun, sealed nor committed (`UNAVAILABLE`), since its edges would expire early. |
| A majority of a partition loses its disks before the commit | The commit fails with `SEQUENCE_CONFLICT`. Send the runs again, or abort. |
| No run, share or commit request for half of `erasure_delay_ms`, 12 hours by default | The leader aborts the load, and the replicas remove its runs. Downtime of the cluster counts. |
| A replica lacks memory or disk space after the commit | It keeps its runs, which may become the last copy, until it has installed them or its node is drained. The status names the node. |

The routes under `/v1/load` need the role `ingest`. The same routes under `/v1/restore/load` need `admin`, and serve
the load of a restore that has begun. Only that load can set the position of a stream named `SOURCE/PARTITION`.
The bodies are binary; `src/gateway/load/load_types.h` declares them.

| Request | Body | Reply |
| --- | --- | --- |
| `PUT /v1/load` | `LoadRequest` | `LoadStatus` |
| `POST /v1/load/runs` | `LoadRun` | `{}` |
| `GET /v1/load/runs` | | The runs that need not be sent again |
| `POST /v1/load/shares` | `LoadShare` | `{}` |
| `POST /v1/load/commit` | `LoadCommit`, with up to 4,096 further stream positions | `LoadStatus`. Repeat it until the phase is `committed`. |
| `GET /v1/load` | | `LoadStatus` |
| `DELETE /v1/load` | | `{}`, once the load is aborted |
