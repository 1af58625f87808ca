# CRASH-450: a bounded read moves a window away from the default reads

**Found by** a model tester of the core. Release 0.3.0 has it too.

**Symptom.** In a stall beside a hub with 20,000 events/s, one read per second with `max_staleness_ms` made all default reads of a distinct count time out.
Without any fault, so did 48 of 48 reads with an `at_epoch` of 1 s ago.

**Cause.** A sliding window follows the newest epoch that was read, and went back by at most 8,192 changes. Older reads scanned the hub.

**Fix.** Such a read moves a fork of the multiset, in steps of 1,024 changes. `KeyMultisetFork` stores only its differences from the multiset, so it is created at no cost.
Later reads use the fork if it is nearer than the multiset. It is freed when the log lacks its epoch, and before the window if memory is short. The log keeps the closed epoch since [CRASH-451](CRASH-451-long-stall-discards-aggregates.md).

**Rejected.** Moving the one multiset both ways repeats all changes of the stall for each bounded read. A second window doubles the memory, and needs a scan or a copy of tens of MiB in one step.

**Cost.** While a fork exists, each change of the multiset also updates it, and each differing key takes 21 to 43 bytes. A read that goes back a little counts its changes twice. Readers of several distant epochs share the one fork,
and scan after they have lost their progress 16 times.

**Result.** In the tester's scripts, 0 of 1,500 default requests failed in a stall of 20 s, and 0 of 40 with `at_epoch`. With 80 bounded reads per second, the slowest default read of a stall of 12 s took 12 ms.
Aggregates still cross a long distance once, in about 0.1 s for 200,000 changes. With timeouts of 100 ms, that failed 4 default requests at a first bounded read after 10 s, and 4 at the end of the stall of 20 s.

**Tests.** `test_default_reads_stay_warm_in_a_stall`, and in `distinct_count_test.cc`, against plain scans: `ReadsAlternateBetweenTheClosedAndMuchNewerEpochs`, `NewerReadLeavesNoWorkToTheReadsOfTheClosedEpoch` and `ForkWithoutMemoryLeavesTheWindow`.
