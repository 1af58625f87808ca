# CRASH-401: a sequencer loses its vote in a rollback to 0.3.0

**Found by** a model tester of the core, in a review of the fix of [CRASH-94](CRASH-94-crash-during-a-rejoin.md), which caused it. No release has it.

**Symptom.** With one of three sequencers of 0.3.0 down, another was upgraded, and rolled back before a leader had recorded its start. It stayed `recovering`, and no write was accepted.

**Cause.** The restart record had the field `unrecorded_nonces` at every cluster version, and 0.3.0 cannot decode it.

**Fix.** The field is written from cluster version 5 on, or if the loaded record had it.

**Cost.** A start that crashes before it has applied the log up to the rise to version 5 can still meet CRASH-94.

**Test.** `test_sequencer_keeps_its_vote_after_a_rollback` fails without the fix.
