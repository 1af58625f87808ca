# WRONG-41: a restore that 0.1.0 left incomplete was served after the upgrade

**Found by** a model tester of the operator's tools. The upgraded cluster was ready, counted 25,133 of 100,000 edges, and acknowledged an event, after which
`restore` refused to resume. Releases 0.1.0 and 0.2.0 do the same.

**Cause.** Only the restore record marked a restore as incomplete, and 0.1.0 wrote none.

**Fix.** That release restored the backup's streams last. So gateways and the leader take a cluster without a record, whose only stream is a restore's, for
an incomplete restore. `restore` resumes it. A restore of 0.1.0 that was interrupted between two pages of streams has the whole graph, and is not detected.

**Test.** `test_restore_that_the_first_release_began_stays_incomplete`. Its archive is a cluster of 0.1.0 whose `restore` of the release's fixture was killed
at its third request with events.

**Cost.** A cluster into which 0.1.0 restored a backup without events, and that has had none since, needs the same `restore` once more.
