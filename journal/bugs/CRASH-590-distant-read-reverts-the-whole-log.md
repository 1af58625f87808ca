# CRASH-590: each read far behind the tiles reverts the whole log

**Found by** a model tester of the round's fixes. The fix of [CRASH-451](CRASH-451-long-stall-discards-aggregates.md) caused it, so no release has it.

**Symptom.** A hub with 300,000 edges received 10,000 updates/s in a stall, beside a reader with `max_staleness_ms`. Its stored sum had a time bound that varied by hours.
From 16 s on, 18 of 18 default reads exceeded their timeout of 250 ms. Release 0.3.0 took 68 ms.

**Cause.** Only the log's length bounded the changes that a read reverts. It now reaches back to the closed epoch instead of 2 s, within 8 times its size limit. A version of the tiles belongs to one key range, so each new bound reverted all changes of the stall.
Three quarters of that time went into the search for the length of each step, which walked 1,024 changes per halving.

**Fix.**

- A read with a time window scans a key range whose nearest version is more changes away than a quarter of the list's rows. That is just below the former size limit of a list of up to 500,000 edges. A read so far behind the tiles builds none.
- Before its first suspension it still moves the version by one step, so a repeated window comes within that distance, and then reaches the epoch.
- The search for a step's length counts the changes by binary search.

**Rejected.** Scanning without a window too: such reads always repeat their key ranges, and `test_default_reads_stay_warm_in_a_stall` failed. The former limit in bytes: a hub of millions of edges would scan after 8 s again.
A step in resumed scans too: they begin at arbitrary keys, whose versions would evict the useful ones.

**Cost.** If the first bounded read comes after that many changes, the default reads of a fixed window scan, as in 0.3.0, once for each 500 to 1,000 further changes.
Below that distance a new bound still reverts all changes, at about 0.5 µs each: with 20,000 inserts/s, the median read took 36 ms from 4 to 8 s into the stall, against 4 ms before the fix of CRASH-451.
That peak grows with the list, and was not measured above 300,000 edges. A lower threshold would also affect late reads without a stall. The distance omits the rows of deleted neighbors.

**Result.** In the tester's script with inserts and timeouts of 100 ms, 0 instead of 113 of 200 default reads failed. With updates, they take no longer than before the fix of CRASH-451.

A tester then showed timeouts for both remainders: [CRASH-651](CRASH-651-reverts-below-the-threshold.md) and [CRASH-650](CRASH-650-reverts-of-deleted-neighbors.md).

**Test.** `DistantReadsScanUntilTheirWindowRepeats`.
