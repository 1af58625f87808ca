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

**Cost and limit.** Such a leader throttles until it has handed over, for which it must have led for 10 s.
Raising the replica's floor further was not tried: the throttle admits deletes down to a
quarter of the reserve, so a higher floor could stall them.

**Second fix: followers.** A follower cannot defer an entry. With 64 MiB left, one of 20 MB ended it, and one of 16 MB did not. The leader now keeps the bytes
in flight to a follower that has less memory than a majority below a quarter of that memory. Such a follower skips a larger entry by a later snapshot. The majority, which
the throttle protects, has no such limit. `test_follower_survives_an_entry_that_fits_only_once` and `FollowerIsSentNoEntryThatExceedsItsMemoryUnlessTheCommitNeedsIt` fail without it.

**Its cost.** That follower lags until the log is trimmed past the entry. If a commit needs it meanwhile, the leader sends the entry after at most 3 s. That can still end the follower,
but the group has then stopped without it too.

**Refuted lead.** The leader does not choose its successor by memory alone. The successor must be active, have answered within an election timeout, and hold the log up to 500 ms ago
(`LeaderDoesNotHandOverToAMemberThatLacksTheLog`).
