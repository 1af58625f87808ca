# CRASH-14: an empty sequencer never rejoined over a slow link

**Found by** a model tester of the core. Each trim of the leader's log restarted the snapshot transfer.

**Cause.** Only storage replicas had a lease on the log.

**Fix.** A follower that was sent a snapshot has one too, until 15 s after its last progress and within the same budget.
A lease for every follower failed an existing test: it also kept the log for one that had just died.

**Test.** `RejoinTest.SnapshotTransferOutlastsTheTrimInterval` fails without the lease.

**Cost.** The leader's log may grow to three quarters of `max_log_bytes` during a transfer. A transfer that outlasts that still restarts.
