# PROMISE-531: `restore --abort` failed after a lost reply in a mixed cluster

**Found by** a model tester of the fifth fix of [WRONG-84](WRONG-84-late-query-set-command.md), which caused it. No release has it.

**Symptom.** At cluster version 4, the command exited with 1 and `SEQUENCE_CONFLICT`, although it had cancelled the restore.

**Cause.** Below version 5, a gateway takes the effect of the command's first copy for that of another command.

**Fix.** After a conflict, the command succeeds if no restore is recorded.

**Test.** `test_late_cancellation_yields_to_a_restore_through_the_last_release` fails without the fix.
