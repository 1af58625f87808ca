# CRASH-78: a new leader forgets the charges of the backlog (open)

**Found by.** A model tester of the fix of CRASH-73.

**Symptom.** With two of three storage nodes paused and `wait=accepted`, each election admitted another full allowance of upserts of an indexed string. After two elections,
the resumed nodes filled their disks, and even deletes were refused.

**Cause.** The `CostLedger` belongs to one leader. The next counts the unapplied entries of earlier terms only at their size in the log. By the code, the same holds for memory.

**Open.** No fix was built. A new leader would have to read and estimate the unclosed entries, or each entry would have to carry its cost, which changes the log's format.
Refusing upserts until the earlier terms have closed would end `wait=accepted` for the rest of a partition's outage.

**Test.** `test_new_leader_charges_the_backlog_to_the_disks` in `tests/known_bugs/test_index_disk_charge.py` is the expected failure.
