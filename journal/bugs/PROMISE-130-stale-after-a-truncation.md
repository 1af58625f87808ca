# PROMISE-130: a source that had caught up stayed stale after a truncation

**Found by** [the simulation](../design/simulated-sources-and-restores.md), in 1 of the first 850 seeds with a source and a restore: `lag_offsets` was 0, and `lag_ms` 26,460.

**Cause.** The watermark advanced through the sampled end offsets from the oldest on. After an unclean election had removed only unread messages, the oldest sample lay beyond the
partition's end. Until that partition grew again, `max_staleness_ms` failed on every gateway.

**Fix.** The newest sample that the positions have reached sets the watermark, and discards all older ones.

**Test.** `IsFreshAfterUnreadMessagesAreTruncated` fails without the fix.
