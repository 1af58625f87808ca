# CRASH-470: sequencers that started in a read outage never read their logs again

**Found by** a model tester of the operator's tools. The fix of [CRASH-98](CRASH-98-unreadable-block-prevents-a-start.md) caused it, and no release has it.

**Symptom.** Three sequencers restarted while their reads failed for 2 s. Nothing was acknowledged until they were restarted by hand, and the status advised `backup recover` although the logs were intact.

**Cause.** Each continued with an empty log in memory instead of stopping.

**Fix.** That fix is undone: a node whose read fails at its start stops and keeps its files, as in 0.3.0. The tester's script then passed.

**Cost.** CRASH-98 is open again.

**Test.** `test_nodes_that_start_in_a_read_outage_stop_and_keep_their_files` fails without the fix.
