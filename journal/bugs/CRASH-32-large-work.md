# CRASH-32: limits per worker, slow restarts and legal queries that do not fit (open)

**Found in** the project's records (J24, J30) and by a model reviewer of the design.

| Part | State |
| --- | --- |
| The limits on held reads and on the plan cache apply to each worker | Not changed. Since CRASH-16, a query is refused when the process itself is short of memory. |
| A restart during a large import replays gigabytes of WAL | Partly fixed. A round of checkpoints started only once the WAL below the horizon was twice the WAL above it, even beyond `checkpoint_max_wal_bytes`, so a load kept three retention periods. That limit now starts a round; `WalBelowTheHorizonIsBoundedDuringABulkLoad` failed before. The cost is more checkpoints during a large load, which was not measured. The WAL above the horizon is still replayed in full, because `at_epoch` must work after a restart. `test_wal_of_a_bulk_load_stays_within_its_limit` in `tests/known_bugs` shows that. |
| A restore holds all string ids in memory | Fixed. Beyond half of the available memory, the texts and their hash table are in mapped temporary files, which is slower once the kernel evicts their pages. `tests/cluster/memory/test_restore_memory.py` restores 140 MB of ids under a limit of 128 MiB, and ended with `std::bad_alloc` before. |
| `collect` counts each copy of a shared list, and some patterns exceed 30 s | Not changed. A value's counted size bounds the work of comparing, hashing and sending it, so counting a shared list once would let one step run without a bound. The test's list has 3.2 GB once it is sent or returned, and fails cleanly at a documented limit. Planning `size(collect(x))` as `count(x)` would pass the test and change nothing else, so it was not done. |

**Test.** `test_copies_of_a_shared_list_are_counted_once` in `tests/known_bugs` is an expected failure for the last part.
