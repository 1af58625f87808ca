# LOSS-9: a corrupt `topology` file deleted the only checkpoint

**Found by** a model tester of the operator's tools, and a model's review. After one flipped bit, a node fell back
to the initial placement and deleted the checkpoints of all other partitions. With three replicas it never learned
again what it hosted.

**Cause.** Start-up deleted files on the authority of a local file, and ignored the catalogs in its checkpoints.

**Fix.** Start-up deletes no replica. It loads every checkpoint, replays every replica that exists only in the WAL,
and adopts their catalogs. A replica is removed only once it has caught up with the log and the log has moved it
away, or when the sequencers refuse it as trimmed and their catalog does not assign it. A corrupt file is rewritten.

**Rejected.** Keeping only the checkpoints loses a young replica that has none yet. Stopping the node would turn a
file that the sequencers can replace into an outage.

**Test.** Three tests in `src/storage/recovery/placement_test.cc` fail without the fix. They use a corrupt, a
missing and an old file.

**Cost.** A restart also loads replicas that have moved away and are not yet deleted.
