# LOSS-475: `backup recover` omitted the query sets when reads failed

**Found by** a model tester of the operator's tools. The fix of [CRASH-98](CRASH-98-unreadable-block-prevents-a-start.md) caused it, and no release has it.

**Symptom.** While reads of the intact sequencers' files failed with `EIO`, the command warned of a corrupt file and exited with 0. Its backup had the graph and no query set.

**Cause.** It skips a corrupt log, and a failed read counted as corruption.

**Fix.** That fix is undone, so the command fails with the read error.

**Test.** `test_recovery_fails_in_a_read_outage` fails without the fix.
