# CRASH-97: silent DNS stalls ingestion while a zone is down

**Found by** a model review of the design. **Open; no fix was tried.**

**Symptom.** With named hosts, a zone down and no reply from DNS, 14 to 17 batches were acknowledged in 30 s instead of 231. One took 9.8 s.

**Cause.** `TcpNetwork::resolve_peer` runs `getaddrinfo` on the compute pool, for each dead peer and attempt. That pool also parses events and slices epochs.

**Suggested fix.** Give resolution its own pool, and connect to the last resolved address meanwhile.

**Test.** `test_ingestion_continues_while_name_resolution_blocks`, an expected failure.
