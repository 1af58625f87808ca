# WRONG-20: a repeated `restore` reported a graph that the cluster no longer had

**Found by** a model tester of the operator's tools. After a restore and the deletion of all nodes, the same command
printed 100 restored nodes and exited with 0.

**Cause.** A complete restore counted as one to resume, and only its own stream was compared.

**Fix.** The command succeeds again only if every stream is at the backup's position.

**Rejected.** Refusing every repetition would fail a run whose predecessor lost only the last reply.

**Test.** `test_killed_restore_serves_nothing_until_resumed` expected the wrong success, and now expects both
outcomes.

**Cost.** None.
