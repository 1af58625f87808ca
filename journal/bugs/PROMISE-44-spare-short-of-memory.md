# PROMISE-44: a spare without memory blocked a rebuild

**Found by** a model tester of the fix of PROMISE-21.

**How it showed.** A partition of 200 MB moved to a spare with an `RLIMIT_DATA` of 200 MiB. Its copy waited for memory and started again without end, while a
second spare was idle.

**Cause.** The choice of a move's target considered only disk space.

**Fix.** A move is also cancelled if its copy is about to wait for memory, and another target has a higher memory limit. The next target is the one with the
highest limit. A first version cancelled too early ([PROMISE-58](PROMISE-58-rebuild-alternates.md)).

**Test.** `MoveToANodeWithoutMemoryGivesWayToAnotherTarget` in `src/sequencer/membership/move_target_test.cc`.

**Cost.** The first attempt still copies until the small spare is full.
