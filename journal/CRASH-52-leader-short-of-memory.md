# CRASH-52: a leader that alone was short of memory ended

**Found by** a model tester of the memory limits.

**How it showed.** Three processes were each a sequencer and a storage node, and only the leader had an `RLIMIT_DATA` of 400 MiB. Requests of 12 MB ended it
with `std::bad_alloc`.

**Cause.** The throttle protects a majority, and a leader cannot fall behind. Its replica also took all but half of the reserve.

**Fix.**

- The leader admits only what its own memory takes.
- Below its reserve it hands over to a sequencer with more memory ([CRASH-57](CRASH-57-leader-without-successor.md)).
- A sequencer that alone is in that state sends no epochs, so its subscribers move to another.
- Beside a sequencer, a replica defers upserts from 7/8 of the reserve on.
- Once a quarter of the reserve is in use, a member shrinks its caches to a quarter. No test covers this part.

**Tests.** `LeaderThatAloneIsShortOfMemoryHandsOver` and `ReplicasLeaveASequencerThatAloneIsShortOfMemory` in
`src/storage/resource_limits_test.cc`.

**Cost and limit.** Such a leader throttles until it has handed over, for which it must have led for 10 s. A follower cannot defer an entry, so entries that are
large for its remaining memory can still end it. With requests of 12 MB that happened in 1 of 10 runs while it still sent epochs, and in none of 6
since. `tests/known_bugs/test_storage.py` shows it with a larger entry. The other sequencers go on.
Raising the replica's floor further was not tried: the throttle admits deletes down to a
quarter of the reserve, so a higher floor could stall them.
