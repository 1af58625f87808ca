# CRASH-63: a failed allocation for one TLS connection ended the process

**Found by** a model, from the code. It was shown with an injected allocator in a unit test, not on a running node.

**Cause.** The results of `SSL_new` and `BIO_new` were used unchecked, and a failure of `SSL_SESSION_new` for the cluster's key was an assertion. The results of the calls that set the
expected host were ignored too, so after a failed allocation a client accepted a certificate of its authority for any host.

**Fix.** A `TlsSession` whose creation failed returns an error from its first read or write, which closes its stream. The callbacks for the cluster's key fail the handshake.

**Limit.** A failed allocation of C++ objects for a new connection still ends the process.

**Test.** `TlsAllocationTest` in `src/io/tls_test.cc` fails each of these allocations in turn.
