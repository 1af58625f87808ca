# PROMISE-3: steady readers lost the end of a response

**Found by** a model tester of the clients, and the third case by a model that reviewed the code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `Connection: close`, a response ended after 30 s | The close timer ignored progress | It restarts while the peer receives bytes. |
| A reader of 2 Mbit/s was closed as stalled | The kernel reports a socket as writable only after a third of its buffer has left | Progress includes the kernel's queue (`SIOCOUTQ`). |
| A stopping gateway's last response ended in a reset | The drain ended once the kernel had the bytes | It waits until they are acknowledged, up to `shutdown_timeout_ms`; also for Bolt. |

**Tests.** `StreamTest.ClosingStreamOutlastsItsStallTimeoutWhileThePeerReads`, and the first two of `tests/cluster/test_client_connections.py`.

**Cost.** A client that does not read can delay a stop until `shutdown_timeout_ms`, now also with a small response.
