# CRASH-98: one unreadable block prevents every start

**Found by** a model tester of durability. **Open; no fix was tried.**

**Symptom.** With `EIO` at one offset of a checkpoint, a WAL segment or a sequencer's log, each start ended with `Input/output error`, although the node had healthy
peers. Overwritten bytes at that offset were repaired.

**Cause.** `read_at` returns `kIoError`, and recovery tolerates only `kDataLoss`.

**Suggested fix.** Return `kDataLoss` for `EIO`, `EBADMSG` and `EUCLEAN` from a read, after one retry.

**Test.** `test_node_with_peers_repairs_an_unreadable_wal`, an expected failure.
