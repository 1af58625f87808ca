# CRASH-109: a replay under a small memory limit aborted now and then

**Found by** a failure of `test_committed_epoch_that_does_not_fit_waits_while_the_node_serves`. Release 0.3.0 failed it in 1 of 45 runs on a loaded machine.

**Cause.** A replay stops at an eighth of the reserve, which under a limit of 138 MiB left 2 to 5 MiB. A region, or a block of jemalloc's metadata, maps 2 MiB and as much again for its alignment,
and threads that were still starting needed their first ones. This was inferred from the room at rest; no failing allocation was traced.

**Fix.** That floor is at least 12 MiB, but at most 3/16 of the reserve, so that it stays below the floor of admitted deletes.
Under a limit of less than 96 MiB it is unchanged, since the raise would be less than one region. Raising it there too failed `ReplicasBelowHalfOfTheReserveApplyDeletes`.

**Wrong guesses.** A parallel replay, which does not start for so small a graph; the workers' stacks, which exist before the first step.

**Measured.** Of 300 restarts under limits of 130 to 146 MiB, one aborted and over a third ended with at most 4 MiB. With the fix, none of 400 did either.

**Test.** `MemoryFloorTest`, and the test above.

**Cost.** Under limits of 96 to 288 MiB, epochs wait up to 4 MiB earlier, also those of deletes.
