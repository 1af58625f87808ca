# WRONG-58: the replay of a quarantined delete applied skipped messages (never released)

**Found by.** A model tester of the third fix of LOSS-28, which caused it.

**Symptom.** An operator skipped faulty messages with a `start`. A schema change then replayed an earlier delete, followed by the skipped upserts. A skipped upsert
also suppressed the properties of a quarantined one. Nothing reported either.

**Cause.** The replay took every valid message below the source's positions for applied.

**Fix.** Each `PUT` with a mapping, or with a `start` past the saved offsets, increments a count in the metadata key `source/skip-count/NAME`. A quarantined message is replayed
only while that count is unchanged. Otherwise the source reports it, and is not fresh.

**Rejected.** Comparing offsets with the definition's `start` would miss a skip that a later `PUT` has replaced, and a mapping that was removed again.

**Test.** `test_replay_never_applies_a_skipped_message`.

**Cost.** After such a `PUT`, earlier quarantined messages must be sent again, also if the skipped ones concern other elements. The key exists from cluster version 3 on.
