# CRASH-44: with one sequencer down, a second restart of another stopped all writes

**Found by** a model tester of the fix of CRASH-27. 0.2.0 stops at the first restart.

**Cause.** A start overwrote its restart record with an inactive one until a commit recorded its nonce. A second restart before that commit found no valid record.

**Fix.** Until its own nonce is recorded, a start that continued a record keeps that record active, under the recorded nonce.

**Rejected.** Storing the unrecorded nonce advances the restart count with each start. A machine whose memory and disk were rolled back could then
pass the recorded count by restarting twice.

**Tests.** `test_second_restart_without_a_commit_keeps_a_bare_majority` failed before the fix. `UnrecordedStartsDoNotAdvanceTheRestartCount` guards the count.

**Cost and limit.** No cost. A member that is killed between the leader's append of its nonce and its own application of that entry looks like
rolled-back memory at its next start, and recovers as after a reboot.
