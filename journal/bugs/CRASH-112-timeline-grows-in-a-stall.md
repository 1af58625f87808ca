# CRASH-112: a gateway grows until it aborts while a partition lacks its majority

**Found by** a model tester of the core. With 24 workers and 380 epochs/s, a gateway that started 16 MiB above its reserve aborted after 283 and 302 s.

**Cause.** Each worker's `TimelineView` kept about 80 bytes per epoch, and the horizon stands still in a stall. `max_unclosed_bytes` counts only events.

**Fix.** All event loops share the entries, in chunks of 32 (`TimelineEntries`). That alone would only postpone the abort. So beyond 16,384 unclosed epochs the leader admits no events
while a gateway reports that it has no room left. Empty epochs continue at the idle rate, and still take one entry each.

**Cost.** In such a stall, `wait=accepted` gets `THROTTLED` before `max_unclosed_bytes`. Up to 31 expired epochs keep their catalogs a little longer.

**Test.** `TimelineViewTest.ViewsShareTheEntriesOfAStall` and `LowMemoryTest.GatewayWithoutMemoryStopsTheEpochsOfALongStall`.
