# PROMISE-13: the status hid a replica that had stopped following the log

**Found by** a model tester of the operator's tools. With one disk full, `status --check` printed `Healthy`, and stopping the next node stopped writes.

**Cause.** A replica stays `serving` however far it lags, and only `down` and `recovering` were problems.

**Fix.** A serving replica or sequencer is a problem if it lacks a closed epoch that the gateway has known for 2 s, or one below the horizon.
A sequencer is judged by the committed epoch that it reports; that part has no test.

**Test.** `StatusSummaryTest.NamesAServingReplicaThatHasStoppedFollowingTheLog`, and the original script with a full tmpfs.

**Cost.** An overloaded cluster is unhealthy while a replica is 2 s behind.
