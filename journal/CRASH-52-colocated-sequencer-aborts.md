# CRASH-52: a sequencer that shares a process with a replica aborts if only that node is short of memory (partly fixed)

**Found by** following CRASH-41 to the other role. Generated configurations never put both roles into one process.

**How it showed.** One of three nodes with both roles had an `RLIMIT_DATA` of 512 MiB and led the group. Under requests of 6 to 14 MB it ended with `std::bad_alloc`
in 2 of 3 runs.

**Cause.** The throttle protects only a majority. The replica may take the memory down to an eighth of the reserve, and the sequencer's caches and its copies
of a batch need more than that.

**Fix, in part.** Once a quarter of the reserve is in use, a member shrinks its caches to a quarter, and a leader hands over to a member with memory.

**Test.** `LeaderHandsOverToAMemberWithMemory` failed before the fix.

**Cost.** One election, and more reads from the disk on that member.

**What remains.** The node still aborted as a follower in 3 of 6 runs, once while it encoded a snapshot. A follower cannot wait for memory.
Raising the replica's floor was not tried: the throttle admits deletes down to a quarter of the reserve, so a higher floor could stall them.
`tests/known_bugs/test_colocated_sequencer.py` is the expected failure.
