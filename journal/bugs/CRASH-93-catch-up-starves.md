# CRASH-93: beside a live stream, a busy source never catches up

**Found by** a model tester of the Kafka source. A source at 65% of the capacity became backfill after a broker's pause of 8 s, and then fell further behind beside 5 live events/s.

**Cause.** Every source that was 5 s behind became backfill, whose [share](../design/live-traffic-first.md) may be below the topic's rate.

**Fix.** Freshness comes first. A source that counts toward `age_ms` is backfill only until it has read what the topic held at its start, which is finite, and is live from then on. While it lags, bounded queries fail, so protecting the latency of live streams would gain little.

**Options.** Reserving the topic's own rate for the source keeps it from falling behind, but leaves the catch-up slow.

**Cost.** During a catch-up, live streams share the capacity with the source, and wait in the throttle like any stream under overload.

**The remainder.** A source with `"counts_toward_age": false` kept the old rule at first, so it could stay behind for queries that name it in `fresh_sources`. Making it always
live would let a later dump into its topic delay payments. It now compares two rates every 10 s, and is live while its rate as backfill is below 1.5 times the topic's. So it is
live during a fast dump, and backfill again for the dump's backlog.

**Tests.** `StaysLiveAndIsFreshAfterAnOutageOfTheBrokers` and `CatchesUpAlthoughBackfillHasNoShare` in `tests/simulation/kafka/source_recovery_test.cc`; `CatchUpPriorityTest`.
