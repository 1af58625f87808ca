# CRASH-33: early requests locked out their predecessor

**Found by** a model tester of the clients. With more requests in flight than `max_ingest_bytes`, an idle cluster
ingested nothing for 35 s.

**Cause.** The gateway admitted by bytes alone, so requests that waited for their predecessor could take all of
them.

**Fix.** While it holds early requests, a full gateway admits one request at a time that waits for no other.

**Test.** `IngesterTest.EarlyRequestsDoNotLockOutTheirPredecessor` fails without the fix.

**Cost.** A gateway may hold one request beyond `max_ingest_bytes`.
