# CRASH-98: one unreadable block prevents every start

**Open; its fix was undone.** Found by a model tester of durability.

**Symptom.** With `EIO` at one offset of a checkpoint, a WAL segment or a sequencer's log, each start ends with `Input/output error`, although the node has healthy
peers. Overwritten bytes at that offset are repaired.

**Cause.** `read_at` returns `kIoError`, and recovery tolerates only `kDataLoss`.

**Two failed attempts.** A checksum mismatch proves that the bytes are lost. A failed read does not, and nodes that share a device fail together.

| Attempt | Result |
| --- | --- |
| `0af2e6ed`: after three retries, a failed read counts as a checksum mismatch. | A read outage of 2 s during a start removed every replica ([LOSS-400](LOSS-400-brief-read-outage-discards-all-replicas.md)). |
| `aa1212da`: a storage node first waits for a peer whose applied epoch advances. | Three other paths still lost acknowledged data ([LOSS-471](LOSS-471-unreadable-topology.md), [LOSS-472](LOSS-472-outdated-repair-source.md), [LOSS-473](LOSS-473-unreadable-logs-elect-an-old-one.md)), one omitted query sets from a backup ([LOSS-475](LOSS-475-recovery-skips-an-unreadable-log.md)), and one stopped writes ([CRASH-470](CRASH-470-unreadable-logs-are-not-reread.md)). |

Both are undone, because this bug costs one node and they cost data. A third attempt would need a current leader's word that the others hold everything, for both roles, before any file is touched.

**Workaround.** Start the node on an empty directory while the others are healthy.

**Test.** `test_node_with_peers_repairs_an_unreadable_log` in `tests/known_bugs/test_unreadable_blocks.py` is the expected failure. It also runs the workaround.
