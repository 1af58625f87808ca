# WRONG-28: frequent epochs took epoch time ahead of correct clocks

**Found by** a model tester of the core. With `min_epoch_interval_ms = 1` and a request every 1.2 ms, epoch time ran up to
21% fast, and an edge was absent 990 ms before its TTL ended.

**Cause.** Each epoch adds at least 1 ms. The setting spaces only epochs with content; the empty epoch that records a
close, and a full epoch, are sealed at once.

**Fix.** While epoch time is over 20 ms ahead of the clocks, the leader seals at most one epoch of any kind in 2 ms. That also makes
the documented half speed hold under load.

**Test.** `EpochClockTest.FrequentEpochsDoNotOutrunTheClocks`.

**Cost.** While epoch time is ahead, an acknowledgement can take 2 ms longer.
