# CRASH-73: a fast load of an indexed property passed the disk throttle

**Found by** a model tester of the core. With 60 partitions on three disks of 512 MiB, about 100,000 upserts were
acknowledged where 45,000 fit. The next checkpoints filled the disks, and even deletes were refused, also after a restart.

**Cause.** The checkpoint of every replica holds the whole replicated index. A node's reserve includes that only from its
next sample on, and until then the leader charged an indexed value to memory alone. The pages of a promotion were not charged at all.

**Fix.** A value of a replicated or promoted property is charged disk space for each replica on the host. A promotion's
pages are charged like batches, and wait until they fit ([CRASH-77](CRASH-77-page-logged-before-its-check.md)). A held batch is estimated
again after a change of the catalog, since a promotion may have begun.

**Failed attempts.** None. Charging every indexed value would be simpler, but would throttle large partition-local indexes for no reason.

**Cost.** Near a full disk, large requests with such values stop earlier. The tester's script, whose nodes share a host,
stops after 15,000 upserts in requests of 5,000, and after 41,558 if it halves them on `charged_bytes` as the tools do.
A model tester's import of 350,000 rows with an indexed integer, onto three empty disks of 1 GiB on one host, took 30 to 40 s instead of 2 s (three runs).
By the code, each halving of a request first waits for its timeout.
No format changes. Nodes that share one file system remained exposed ([CRASH-76](CRASH-76-checkpoints-on-a-shared-disk.md)).

**Tests.** `ReplicatedIndexDiskTest.FastLoadLeavesRoomForTheCheckpoints`, `ReplicatedIndexDiskTest.PromotionLeavesRoomForTheCheckpoints`
and `BatchQueueTest.HeldBatchIsChargedForAnIndexOnlyWhileItIsCopied` fail without the fix.
