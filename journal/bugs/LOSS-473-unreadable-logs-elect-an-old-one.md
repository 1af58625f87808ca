# LOSS-473: two sequencers that started in a read outage lost acknowledged commands

**Found by** a model tester of the operator's tools. The fix of [CRASH-98](CRASH-98-unreadable-block-prevents-a-start.md) caused it, and no release has it.

**Symptom.** A follower was down during a `PUT` and a `DELETE` of query sets. All nodes restarted, and the reads of the other two sequencers failed for 2 s. Both commands were undone.

**Cause.** An unreadable log counted as lost, so the outdated sequencer led and replaced both. The replicas did not object, because epochs that change no partition reach their WALs up to 4 s late.

**Fix.** That fix is undone: a node whose read fails at its start stops and keeps its files, as in 0.3.0. The tester's script then passed.

**Cost.** CRASH-98 is open again.

**Test.** `test_nodes_that_start_in_a_read_outage_stop_and_keep_their_files` fails without the fix.
