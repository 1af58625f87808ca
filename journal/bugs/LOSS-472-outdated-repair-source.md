# LOSS-472: an outdated replica counted as a source for a repair

**Found by** a model tester of the operator's tools. The fix of [CRASH-98](CRASH-98-unreadable-block-prevents-a-start.md) caused it, and no release has it.

**Symptom.** One zone was down during 10,000 acknowledged events. All nodes restarted, and the reads of the other two zones failed for 5 s. The events were gone, and the status had no problem, in 4 of 4 runs.

**Cause.** The outdated replica advanced by following the outdated sequencer of its zone, so the two current replicas deleted their WALs. Nothing then kept that sequencer from leading, and it replaced the two unreadable logs.

**Fix.** That fix is undone: a node whose read fails at its start stops and keeps its files, as in 0.3.0. The tester's script then passed.

**Cost.** CRASH-98 is open again.

**Test.** `test_nodes_that_start_in_a_read_outage_stop_and_keep_their_files` fails without the fix.
