# Merging 25a88fa onto 0.2.1

## Problem

[Commit 25a88fa](unreleased-work.md) and release 0.2.1 both descend from 0.2.0. A cherry-pick conflicted in 176 of 727 files. Both sides had changed the stored
formats, and each had invariants that the other did not know.

| Option | Verdict |
| --- | --- |
| One merge of everything | Nothing builds until 291 source hunks are resolved, and designs that 0.2.1 replaced come back. |
| One feature at a time | It is one commit, and its features share the applier, the store and the catalog. |
| The lower libraries at once, then the servers and tools by feature | Chosen. The first step had 27 conflicting files. |

All new formats belong to cluster version 4.

## Conflicts that a review found beforehand

Most of these merge without a textual conflict.

| Item | Fault of a plain merge | Test, or why it no longer applies |
| --- | --- | --- |
| 1 | The end of a hub's merge deletes the hub | `HubMergeTest.*`, `PartitionModelTest.*` |
| 2 | The index check rejects edges that share an id | `IndexVerifierTest.AcceptsEdgesThatShareAnId` |
| 3 | It rejects a list after a property's drop | `IndexVerifierTest.AcceptsPurgedPropertiesButStillVerifiesRowCounts` |
| 4 | A loaded block has no checksum, and checkpoints gain that field | `EdgeBlockTest.StoresEveryCombinationOfLeadingColumns`, `test_release_fixtures.py` |
| 5 | A thread limit ends a load; grouping depends on the row order | `ParallelForTest.RunsAllItemsWhileNoThreadCanStart`; the "equal numbers" cases of `clauses.cases` |
| 6 | A load's commit fails, or sets a source's positions | `LeaderLoadsTest.CommitSetsPositionsOnceWithoutARestore`, `OnlyARestoreSetsThePositionsOfSources` |
| 7 | A load and a restore overlap | `LeaderLoadsTest.LoadAndRestoreExcludeEachOther` |
| 8 | `backup recover` omits loaded rows | `test_replica_without_the_checkpoint_of_a_bulk_load_is_skipped` |
| 9 | Builds ignore the limits of memory and disk | `BulkLoadTest.BuildRespectsTheMemoryGuard`, `IsNotCommittedUnlessTheCheckpointsFitBesideTheDiskReserve`, `BulkBuildTest.LeavesIndexesToMaintenanceWhenMemoryIsShort`, `LeaderLoadsTest.CatalogsOfSharesWaitForMemoryButAnAbortDoesNot` |
| 10 | A clock that is ahead expires loaded edges | `LeaderLoadsTest.LoadWithATtlWaitsWhileEpochTimeIsAheadOfTheClocks` |
| 11 | A bulk import records no id ranges | Edge ids derive from rows, so there are no ranges. |
| 12 | A restore holds all ids in memory, and loses its locks | That table was left out. `test_restore_memory.py`, `test_concurrent_restores.py`, `test_shard_locks_only_its_partitions` |
| 13 | An abandoned load's runs are never erased | `LeaderLoadsTest.IdleLoadIsAbortedAlsoAcrossElections`, `BulkLoadTest.RunsOfAnAbandonedLoadAreErased` |
| 14 | The replay of late Kafka messages ignores merge rules | A source halts at a message that it cannot apply, so nothing is replayed late. |
| 15 | Events that are sent again double a sum | `test_stream_without_a_proven_position_adds_nothing_twice`, `test_repeated_import_adds_to_a_sum_only_on_request` |
| 16 | A correct replay conflicts after a name is dropped and added | `ReplayCheckTest.ReplayAfterDropsAndAdditionsOfANameHasOneEncoding` |
| 17 | Suppressions cost the throttle nothing | `BatchChecksTest.ChargesSuppressionsForTheirMemory` |
| 18 | A source writes to a dropped property | `BatchChecksTest.RefusesOnlyEventsThatALaterSchemaInvalidates`, `test_message_sets_a_property_that_was_dropped_and_added_again` |
| 19 | The purge ignores memory limits and `erasure_delay_ms` | `SchemaPurgerTest.MovesRowsOnlyWithSpareMemory`, `SchemaPurgerPaceTest.FinishesWithinTheMaximumDuration` |
| 20 | The delete of a merging hub looks like the merge's end | It [is the merge's end](hub-merging.md#deletes-and-memory): `HubTuningTest.DeleteFinishesAMerge`, `PartitionModelTest.ReadsEqualReferenceGraphIfDeletesUndoSplits` |
| 21 | A merge's pages bypass the throttle | `HubTuningTest.PageEntersTheLogOnlyAfterItIsCharged`. No test makes a replica defer an epoch that has only copies. |
| 22 | Previews omit stream positions | Previews were left out. |
| 23 | The pacer delays the record of a close | That change was left out. |
| 24 | Direct reports bypass the guard of elections | Direct reports and prefetching were left out. |
| 25 | A copy from several peers outvotes an intact replica | The parallel copy was left out. |
| 26 | A source's checks assume one consumer | Shared sources were left out. |

## Conflicts that the merge itself showed

| Conflict | Resolution |
| --- | --- |
| A checkpoint's index keys were collected and inserted at the end, outside the memory check, and survived the discarding of their index | They are inserted in sorted batches of 65,536. The cost of that was not measured. |
| A suspended count of neighbours had a cursor from which a replica of 0.2.1 would skip edges | The cursor points to the start of the list. |
| Such a count ran without a bound in its next sub-request | The bound of 0.2.1 applies there. |
| A cursor gained a field | A flag in its first byte announces it, and only a dropped time property sets it. |
| Smaller samples of the graph hash would make replicas of the two releases disagree | The size follows the epoch's cluster version. |
| A connection that moves to another worker would lose its peer's log id | That state moves with it. |
| Former names doubled the size of a property's definition, so the delete of a hub was throttled | The estimate no longer doubles those vectors, which have no spare capacity. The memory did double, to 80 bytes per property. |
