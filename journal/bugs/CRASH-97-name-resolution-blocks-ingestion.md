# CRASH-97: silent DNS stalls ingestion while a zone is down

**Found by** a model review of the design.

**Symptom.** With named hosts, a zone down and no reply from DNS, 14 to 17 batches were acknowledged in 30 s instead of 231. One took 9.8 s.

**Cause.** `TcpNetwork::resolve_peer` ran `getaddrinfo` on the compute pool, for each dead peer and attempt. That pool also parses events and slices epochs.

**Fix.** Each `TcpNetwork` resolves on threads of its own, one call at a time for each peer. If that takes over 100 ms, the attempt uses the name's last address, so a running peer is reached again without DNS.

**Cost.** Up to four more threads for each event loop, and none with numeric addresses. A name that was never resolved still waits for DNS.

**Tests.** Both cases of `NameResolutionTest` fail without the fix.
