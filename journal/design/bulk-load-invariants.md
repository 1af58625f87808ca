# Bulk loads under the rules of 0.2.1

## Problem

[The bulk load](bulk-load.md) was written on 0.2.0. Release 0.2.1 then put its protections on the paths that existed:
preconditions at the leader, a memory guard in apply and in checkpoint loads, a check of edge times in each batch, and erasure
through checkpoints. A load uses none of these paths, so its code merged without a conflict and bypassed all of them. The gaps were
found by reading both sides. The rejected options below were not built.

## Decisions

| Gap | Rejected | Chosen | Test |
| --- | --- | --- | --- |
| The commit used `AdvancePositions`, which only a restore may send | Exempting the commit. The role `ingest` could then set `cards/0`, and a later source `cards` would skip those offsets. Refusing only the streams of existing sources fails too, since a load has none. | Only a restore's load may name `SOURCE/PARTITION` | `OnlyARestoreSetsThePositionsOfSources` |
| Only gateways kept loads, restores and sources apart, with views that may be old | | `WritePreconditions` checks both directions | `LoadAndRestoreExcludeEachOther`, `LoadAndSourceExcludeEachOther` |
| The leader never sees a run's edges, so epoch time ahead of the clocks expired them silently | Announcing each run's range of times. That is one more log entry per run, a new leader forgets it, and it checks the wrong moment: the build uses the time of the seal. | With a TTL in the schema, no step changes the catalog while epoch time leads. That also refuses harmless loads, but the cluster is empty and cheap to create again. | `LoadWithATtlWaitsWhileEpochTimeIsAheadOfTheClocks` |
| A build measured memory after it had read a bucket, with one threshold | One threshold at half of the reserve. A replica that restarts after the commit with a little less memory could never build what the log has committed. | Each bucket is charged before it is read. Half of the reserve applies before the commit, the limits of a restart after it. Spare memory bounds the threads and the run buffers. | `BuildRespectsTheMemoryGuard` |
| Each partition checked the disk for its own checkpoint only, without the replicated indexes | | A server reports no hash unless all its checkpoints fit. Nothing is built again when space returns. | `IsNotCommittedUnlessTheCheckpointsFitBesideTheDiskReserve` |
| 1,024 shares make 1,024 retained catalogs | | They pass `check_catalog_memory`. An abort does not, since it frees memory. | `CatalogsOfSharesWaitForMemoryButAnAbortDoesNot` |
| An abandoned load kept its rows on disk, and the cluster unavailable, without end | A limit on the load's duration, which a large load could exceed. A timer in the leader, which each election resets. A time in the catalog, which every server would copy. | The metadata holds the time of the last request. Gateways renew it once a second, and the leader aborts after half of `erasure_delay_ms`. | `IdleLoadIsAbortedAlsoAcrossElections`, `RunsOfAnAbandonedLoadAreErased` |
| A minority that cannot build kept its runs even after its drain, and held a lease on the log | Built first: removing the runs some time after the commit epoch has closed. Its test failed, because a server whose replicas all wait has no subscription and learns no closed epoch. It also broke the rule that a waiting replica keeps what may become the last copy. | The status names the node, the lease ends, and a drain removes the runs | `ServerThatCannotBuildKeepsItsRunsUntilItIsDrained` |

The file scrubber does not read run files. Every piece has a checksum, a replica reads all pieces before it counts toward the
commit, and the files are removed after the first checkpoint.
