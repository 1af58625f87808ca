# PROMISE-321: `restore` and `/readyz` do not wait for the aggregates of the backup's query sets

**Found by** a model tester of the operator's tools. It was in no release.

**Symptom.** After a restore of 18 million edges, `/readyz` passed with all 48 aggregates unbuilt, and the hubs' checkouts timed out for about 3 s.

**Cause.** A restore stores the sets after the commit of its bulk load, so the load had nothing to wait for. `AggregateMonitor` took their arrival for the end of an upgrade.

**Fix.** Sets that arrive during an incomplete restore start the load's wait again, so the load's phase returns to `committing`. The command waits for that to end before it completes the restore.
Storing the sets first was rejected: they would precede their schema, and outlast an aborted load.

**Cost.** A restore with sets lasts as long as their build, and at most 3 minutes more. In a restore through the log, which began below cluster version 4, only `/readyz` waits.

**Tests.** `test_restore_ends_with_the_aggregates`, which failed without the fix, and `OnlyTheSetsOfARestoreDelayAGatewayThatHadNone`.
