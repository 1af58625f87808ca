# SEC-1: input after a TLS `close_notify` was buffered without a limit

**Found by** a model reviewer of the design. A client without a token completed a handshake, sent
`close_notify` and then 256 MiB; the gateway's resident memory rose by about 1,220 MiB.

**Cause.** After `close_notify`, `SSL_read_ex` returns `SSL_ERROR_ZERO_RETURN` and consumes nothing.
`TlsSession` treated that as "no data yet", and appended every later byte to a memory BIO.

**Fix.** `TlsSession::add_received_bytes` discards input once `SSL_RECEIVED_SHUTDOWN` is set, and checks
the result of `BIO_write`. HTTP, Bolt and the links between nodes share that code. Closing the socket at
once was rejected: a client may send `close_notify` and still read its responses. The idle timeout ends
the connection.

**Test.** `test_bytes_after_close_notify_are_discarded` in `tests/cluster/memory/test_client_memory.py`.

**Cost.** One flag test per read.
