# SEC-2: request headers alone made a gateway allocate gigabytes

**Found by** model testers of the clients and of resource limits. Under `RLIMIT_DATA`, about 200
connections that each declared a body of 8 MiB and sent one byte ended the process, with or without a token.

**Cause.** The parser reserved the declared length, while `max_buffered_request_bytes` counted only
received bytes. Looking for the same mistake found four more:

| Memory that nothing bounded | Fix |
| --- | --- |
| The declared length | Nothing is reserved. |
| The body of a route that needs no token, such as `/readyz` (also SEC-3) | Discarded. |
| The input buffer of a connection, which doubled to 512 KiB while a refused body was discarded | It stays at 8 KiB until the client has authenticated, on HTTP and Bolt. |
| 4 MiB of unread console files per connection (also SEC-3) | One unsent response without a token. |
| Stalled uploads of real bytes, whose limit of 1 GiB ignored the process's memory limit | At most an eighth of the smallest limit, which is read once a second. A failed allocation for a body gives 429. |

**Test.** `tests/cluster/memory/test_client_memory.py`. All six tests fail on 93a4d2e.

**Cost.** A large body is copied as its buffer doubles.
