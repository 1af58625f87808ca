# CRASH-15: throttled requests waited in the memory that was short

**Found by** a model tester of the core. With 404 MiB available, 400 MB of throttled requests per gateway ended all three servers.

**Cause.** Only the fixed `max_ingest_bytes` bounded them, and the gateway shares the storage node's process.

**Fix.** Waiting requests take at most a sixth of the memory that would be available without them, sampled every 250 ms. The reserve for deletes
scales with that. Bodies that are still arriving take at most a quarter of the available memory, but at least `max_request_bytes`.

**Test.** `IngesterTest.WaitingRequestsTakeAFractionOfTheAvailableMemory`. In the original script no server exits, and all 120 requests get a retryable error.

**Cost.** With less than 3 GiB available, a gateway refuses requests before the default `max_ingest_bytes` is reached.
