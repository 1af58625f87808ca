# PROMISE-10: over TLS, the connection limit sent no 503

**Found by** a model that reviewed the code. The client saw a failed handshake.

**Cause.** The stream was closing before it had read the ClientHello, and discarded it.

**Fix.** A closing stream completes its handshake first.

**Test.** `test_connection_limit_is_reported_over_tls`, which fails on 93a4d2e. **Cost.** A handshake for each of at most 256 refused connections at a time.
