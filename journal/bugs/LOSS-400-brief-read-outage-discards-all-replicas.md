# LOSS-400: a brief read outage during a start discards every replica

**Found by** a model tester of the core, in a review of the fix of [CRASH-98](CRASH-98-unreadable-block-prevents-a-start.md), which caused it. No release has it.

**Symptom.** The three storage nodes started while their reads failed with `EIO` for 2 s, as on a shared device. All 10,000 acknowledged events were lost for good.
Before that fix, the nodes stopped, and had every event after the next start.

**Cause.** After 300 ms a failed read counted as corruption, and a node removed its WAL if the topology merely listed another replica. A checksum mismatch proves that
the bytes are lost, but a failed read does not.

**Fix.** `RepairSourceCheck` delays the discarding of an unreadable WAL or checkpoint until a peer of each partition offers a copy whose applied epoch advances.
That replica and the log have every committed epoch. After 30 s without one, the node stops and keeps the file.

A bulk load's run files had the same fault: an unreadable header truncated the file, and an unreadable piece discarded it. There a failed read stops the server, as in 0.3.0.

**Rejected.** More retries only move the threshold. A probe of the device cannot show that an old block stays unreadable. An offer without an advance may come from a
replica that is behind the start of the log.

**Cost.** Such a repair starts at least 200 ms later, and needs committed epochs and a peer of release 0.3.0 or later. Nodes that each have an unreadable file can wait for
each other, and stop. The error is recognized by a marker in its message, because every other reader must still see `kDataLoss`.

**Test.** `test_unreadable_wal_is_kept_while_no_peer_can_replace_it` and `RunFileTest.UnreadableFileIsKept` fail without the fix.
