# LOSS-66: `backup recover` does not refuse one old and one lagging replica of three

**Found by** a model tester that read the code, and then reproduced. Two of three replicas acknowledged an event while the third was
down. From an older copy of one of the two and the third's directory, the command wrote a backup without the event, with exit status 0.

**Cause.** It requires the directories of a majority, because one of those has every acknowledged epoch. An old disk counts in that
majority. Here both copies of the event are gone, so no recovery has it; the defect is the missing refusal.

**Why it is open.** The same two directories result if the cluster stopped when the copy was made, and then they are complete. So
no check of these files can tell the cases apart. A refusal whenever one replica is missing would require `--allow-loss` after every
loss of a host, and that flag also disables the checks that do prove a loss. `docs/backup.md` named only a majority of old or replaced
disks, and now includes missing ones.

**Test.** `tests/known_bugs/test_recovery_without_a_majority.py`, a strict expected failure.

**Closed** by [`--missing`](../design/recovery-rule.md), which disables no other check. The test is now `test_missing_replica_must_be_named`.
