# CRASH-70: a follower with very little memory ended instead of lagging

**Found by** a model tester of the sequencers' memory limits.

**Symptom.** One of three sequencers gets a limit of 128 MiB while it runs. It ends with `std::bad_alloc` after about 20 requests of 3 MB. The others go on.

**Causes.**

- `Sequencer::start` lowers `cache_bytes` to a sixteenth of the limit only once. The follower ended in 2 of 3 runs with a limit set later, and in 0 of 3 with the same limit at its start.
- With a limit at the start, the cache can be smaller than an entry that the follower's window admits. With 64 MiB available, an entry of 14 MB ended it in 7 of 8 runs.
  By reading, not profiled: the entry is evicted once it is durable, and reading it back to apply it takes further copies.

**Failed attempt.** Recomputing the cache's bound at each memory sample removed the first cause: 4 of 4 followers survived, with at most 85 MiB. It exposed running sequencers to the second,
so `test_follower_survives_an_entry_that_fits_only_once` failed in 3 of 8 runs, against 0 of 8. It was reverted.
A fix must also keep a large entry until it is applied. Keeping all uncommitted entries has no bound while a new leader has not committed.

**Fix.** The cache's bound follows the current limit in the [memory budget](../design/memory-budget.md). The log's cache may also grow to the size of the unapplied entries, up to a quarter of the limit,
which is the largest window of a follower. A sequencer refuses to start below 64 MiB. The parts were not measured separately.

**Test.** `tests/cluster/memory/test_small_follower.py` has one case for each cause. Without the fix, both depend on a race.
