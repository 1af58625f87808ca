# PROMISE-58: a rebuild alternated between two spares

**Found by** a model tester of the fix of [PROMISE-44](PROMISE-44-spare-short-of-memory.md), which caused it. No release had it.

**How it showed.** A replica fitted on two equal spares, but ended inside their memory reserve. Its move was cancelled 8 times in 80 s.

**Cause.** The move was cancelled at the reserve, although a copy may use 7/8 of it, and for any target that was above its reserve while empty.

**Fix.** It is cancelled only near the level at which the copy waits, and only for a target with a higher memory limit.

**Test.** `MoveThatProceedsInsideTheMemoryReserveIsKept` in `src/sequencer/membership/move_target_test.cc`. It fails without the fix.

**Cost.** A copy that waits for memory is not moved to a spare with the same limit.
