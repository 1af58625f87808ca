# CRASH-65: the hashes of streams ended a sequencer

**Found by** a model tester of the core, with a million noops in each of about 40 streams and an `RLIMIT_DATA` of 256 MiB.

**How it showed.** With equal limits, ingestion was throttled, but sequencers then ended at a restart, which cost the quorum. A follower that
alone had the limit ended during the load, and at each restart.

**Cause.** Hashes never expire, and noops and deletes could fill the memory with them up to a quarter of the reserve, here 21 MiB. A restart
peaked at 264 to 276 MiB, against 242 MiB in the steady state. It needs more in three steps:

- The replay added the hashes within a few periodic samples, so the caches kept their full size and the heap its free pages.
- The WAL's recovery reads each segment whole, by default up to 64 MiB, and ran after the snapshot had been decoded.
- Writing or decoding a snapshot holds several copies of one stream's state.

**Fix.** A member measures its memory whenever it has applied 1/32 of what was available. It opens the WAL before it decodes the snapshot, and
starts with a quarter of its cache. The throttle leaves room for the snapshot's buffers: half of the hashes' size, and at most 32 MiB or half of the reserve.

**Failed attempt.** Without that room, sequencers that had 13 MiB left still ended when a snapshot followed the replay. So a sequencer that
an older release has filled that far needs a higher limit.

**Still open: a follower with less memory than a majority.** Three designs were rejected without being built.

- Charging the hashes to every voter would let one small follower stop all new streams for good, where now the other two go on.
- A follower that defers applying entries cannot trim its log, and could still win an election.
- The leader could withhold entries and snapshots from it. But it would lag for good, keep deleted data, and end at the first commit that needs it. The
  leader also cannot tell whether a snapshot will fit, since the members report neither their hashes nor what a replica in their process will take.

**Tests.** Both cases of `tests/cluster/memory/test_stream_hash_memory.py` fail without the fix. `tests/known_bugs/test_stream_hashes.py` shows the open case.

**Cost.** Deletes and noops stop up to 32 MiB earlier on a sequencer with many hashes. A start with a corrupt snapshot now repairs a torn end of the WAL before it finds the corruption.

**Closed** by [one budget for all windows](../design/replay-rule.md), which the smallest sequencer sets. The expected failure is now `test_follower_with_less_memory_survives_the_hashes`.
