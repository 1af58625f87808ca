# CRASH-53: the catalogs of replica moves stopped all writes

**Found by** a model tester of the fix of CRASH-50.

**How it showed.** With 20,000 properties, 120 partitions and an `RLIMIT_DATA` of 560 MiB, a drain of three nodes stopped writes for 57 s.

**Cause.** Each start and end of moves retains a whole catalog for `retention_ms`, and the leader planned moves before it checked their memory.

**Fix.** New moves wait while the retained catalogs exceed a quarter of the memory that a node has above its reserve. Running moves finish. A stalled partition
stops the horizon, so its moves never wait. Nor do those with a catalog below 64 KiB, which may relieve a node that has no memory left.

**Failed attempt.** With the limit for schema changes, a quarter of all available memory, the catalogs still took a part of the reserve, and upserts were throttled for 54 s.

**Tests.** `CatalogMemoryTest` in `src/sequencer/membership/move_target_test.cc`; its first case fails without the fix. The tester's script then saw no
outage, and 32 moves in 70 s, against 94 with the failed attempt.

**Two later parts**, from a model's reading of the fix:

- One node inside its reserve had no room for any catalog, so all moves ran at one round per `retention_ms`, although it had 224 MiB available. The catalogs may now always take a
  sixteenth of a node's available memory. The tester's script still saw no outage, with 31 moves.
- The delete of a split hub retained a catalog without a check. With 20,000 properties, 47 such deletes throttled the upserts of another stream. The leader now refuses the delete
  with `THROTTLED` under the condition for moves. Leaving the split in place instead would keep the hub's id in every snapshot.

`MoveDoesNotWaitForANodeInsideAReserveThatHoldsManyCatalogs` and `DeleteOfASplitNodeWaitsUntilRetainedCatalogsAreReleased` fail without them.

**Cost and limit.** Moves and deletes of split hubs are slower with a large schema on small nodes, down to one round per `retention_ms`. Deletes that the leader already holds are not checked again.
