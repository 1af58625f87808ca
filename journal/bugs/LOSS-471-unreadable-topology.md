# LOSS-471: replacement storage nodes deleted their WALs in a read outage

**Found by** a model tester of the operator's tools. The fix of [CRASH-98](CRASH-98-unreadable-block-prevents-a-start.md) caused it, and no release has it.

**Symptom.** Three storage nodes had replaced the initial ones, and had no checkpoint yet. They restarted while their reads failed for 2 s, and all deleted their WALs with 10,100 acknowledged events.

**Cause.** The unreadable `topology` counted as corrupt, so each node assumed the initial placement, in which it has no partition. It therefore asked no peer before it discarded its WAL.

**Fix.** That fix is undone: a node whose read fails at its start stops and keeps its files, as in 0.3.0. The tester's script then passed.

**Cost.** CRASH-98 is open again.

**Test.** `test_nodes_that_start_in_a_read_outage_stop_and_keep_their_files` fails without the fix.
