# CRASH-43: small indexes stopped all writes on an almost empty disk

**Found by** a model tester of the fix of [CRASH-6](CRASH-6-deletes-fill-disk.md), which caused it. No release had it.

**How it showed.** With 60 partitions and 40 indexed strings on 2,000 nodes, upserts and deletes got `THROTTLED` while 247 of 256 MiB were free.

**Cause.** A replicated index was estimated in a checkpoint by its allocated memory. Each of its 512 shards has at least 8 slots, and the estimate counts
once for each partition.

**Fix.** The estimate uses the number of keys and the bytes of their strings. Old versions count at most as the longest string once for each key.

**Test.** `CheckpointEstimateExcludesEmptySlotsAndOldVersions` failed before the fix, with 44,372 bytes for 500 numbers, also after their removal.

**Cost.** Three counters for each index. No format changes.
