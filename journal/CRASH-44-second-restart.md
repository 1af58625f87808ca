# CRASH-44: with one sequencer down, a second restart of another stops all writes (open)

**Found by** a model tester of the fix of CRASH-27. 0.2.0 stops at the first restart.

**Cause.** A start overwrites its restart record with an inactive one until a commit records its nonce. A second restart before that commit finds no valid record.

No fix was attempted. The tester suggested keeping the record active if the start continued an active one, which needs a check against rolled-back memory.

**Test.** `tests/known_bugs/history/second_restart_stalls.py`.
