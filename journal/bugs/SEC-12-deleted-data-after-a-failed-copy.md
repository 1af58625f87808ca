# SEC-12: deleted data stayed on running storage nodes

**Found by** a model tester of the core, in three cases.

| Case | Cause | State |
| --- | --- | --- |
| A node was drained while its copy of a partition failed for lack of memory. Its old checkpoint stayed until a restart. | The first batch of a copy drops the replica from memory and keeps its checkpoint. `reconcile_replicas` looked only at the replicas in memory and at the hosted partitions. | Fixed |
| Healthy replicas of 120 MB kept a value for three times a delay of 15 s. | The random spread of a round of checkpoints ignored the delay. | Fixed with PROMISE-92. The tester's script now finds no value after 7 s. |
| A replica that lacks the memory to follow the log or to take a copy keeps its last checkpoint. | It never applies the delete. | Open |

**Fix.** After a failed copy, the node removes the checkpoint of a partition that it no longer hosts. The condition is that of
[LOSS-9](LOSS-9-corrupt-topology.md): the sequencers have refused the replica as trimmed, and their catalog or a newer one does not assign it.
The removal waits for the end of the attempt, which took 25 s in the tester's script.

**Why the third case stays open.** The node cannot rewrite the checkpoint without the value, since it has neither the memory for the state nor
the log with the delete. It could only delete the file. But the committed log still assigns the partition to it, and if the other replicas lose
their disks, that file is the last state of the partition. No local check can exclude a later loss, so erasing it on a timer would trade a
delayed erasure for lost data. The status names the node, and more memory or a drain ends the condition.

**Tests.** `PlacementTest.CheckpointOutlastsFailedCopiesUntilTheLogMovesItsPartition` fails without the fix.
`tests/known_bugs/test_lagging_replica_erasure.py` shows the open case.

**Cost.** None.
