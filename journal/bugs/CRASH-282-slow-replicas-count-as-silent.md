# CRASH-282: queries fail after a third of their timeout when a partition's replicas are all slow

**Found by** the [second run at full size](../design/time-table-after-speed-changes.md), once.

**Symptom.** The three hosts of partition 1 lost 1.7 to 2.6 of their 4 cores at the same time. In 12 s, 1,262 queries on 141 gateways failed with `UNAVAILABLE`, which is 0.26% of all.
A driver keeps only its first message of each code, so the partition of those queries is inferred. Most such messages of the producer say "the query needs partition 1, whose replicas have been silent for 66 ms", although the timeout was 200 ms and no replica had stopped. With the newer mechanisms off, 758 failed with that code in the preceding phase.

**Cause.** `ReadDispatcher::check_partition` fails a read once all replicas have been silent for `max_silence`. That serves a [stopped partition](../design/stopped-partitions.md), but cannot tell it from a starved one. How many of these queries would have been answered in time was not measured.

**Status.** Open, and no fix was tried. It concerns only queries with `max_staleness_ms`. After 66 ms of silence, a gateway has no evidence that separates a starved replica from a paused one:
the sequencers report a stall after 250 ms. So waiting longer for the one means waiting longer for the other, and the replies behind that query wait too.
With half of the timeout, the [p99 during a pause](../design/hedging.md) missed its target of 50 ms. Failing early only when another reply waits on the connection might serve both.

**Test.** `tests/known_bugs/test_slow_partition.py` pauses the only replica for half of the timeout.
