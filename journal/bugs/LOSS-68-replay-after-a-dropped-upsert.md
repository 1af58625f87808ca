# LOSS-68: a replay omitted a quarantined upsert for an upsert that the source had dropped

**Found by.** A model tester of the fix of LOSS-65. The replay of LOSS-28 caused it; no release has it.

**Symptom.** A node's delete was followed by a quarantined upsert. The source then read another partition's upsert that preceded the delete, and dropped it.
After the schema change the message left the quarantine, and the node did not exist.

**Cause.** The replay reads later messages from the topic, and took each for applied. Nothing records which upserts `OrderVerifier` has dropped.

**Fix.** A dropped upsert's timestamp is at most the delete's. With several partitions, the source now refuses the replay, and names the message, if:

- an upsert of one of its elements was read later with an earlier timestamp, or with an equal one in another partition (`LateMessages`);
- its own partition had a delete with a later timestamp, which the first check would miss (`OrderVerifier`). Another partition's delete already prevented the replay.

**Cost.** More messages must be sent again, since the first check also applies to a topic without deletes.

**Test.** `test_dropped_upsert_does_not_overwrite_an_invalid_one` in `tests/cluster/test_kafka_replay_order.py`.
