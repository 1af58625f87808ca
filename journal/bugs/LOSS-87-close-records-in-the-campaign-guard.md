# LOSS-87: the campaign guard counted close records as epochs

**Found by** a model tester of the core.

**Symptom.** After `trust-sequencer` on an old disk, that log led beside running replicas, and replaced acknowledged epochs.

**Cause.** `has_log_reached` assumed that each unapplied entry adds an epoch. A close record adds none, so a log passed if it lacked fewer epochs than it had close records.

**Fix.** The guard looks each subscription's position up among those of the scanned log. That also covers an old log which has the epoch's number in an entry that was never committed.
No arithmetic on log indexes remains.

**Test.** `CampaignGuardTest.CloseRecordsOfAnOldDiskDoNotCountAsEpochs`.

**Cost.** While storage nodes are ahead of a member's scan of its own log, it does not campaign even with all votes. The scan takes 8 MiB per iteration.
