# TEST-4: a simulation seed did not always give the same run

**Found by** CI. `SameSeedGivesSameRun` failed for seed 0 in most processes, once new faults had changed what that seed does.

**Wrong guess.** The fixes had added thread-local state and hash tables, which seemed the likely cause. A trace of all messages, then of all tasks, then of the maintenance steps
led instead to a replica whose arena differed by 8 bytes.

**Cause.** An edge block packs string addresses to the width of their range, so its size, and the work of later maintenance, depend on the allocator. 0.2.0 has that too.

**Fix.** The simulation gives such columns their full width. The fix is taken from [the work that was set aside](../design/unreleased-work.md).

**Test.** `ScenarioTest.SameSeedGivesSameRun`, unchanged. It failed in 6 of 7 runs before, and in none of 8 after.
