# PROMISE-4: four broken promises of Bolt

**Found by** a model tester of the clients, and the last by a model that reviewed the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stale snapshot was not retryable | The default timeout counted as the client's | The transaction records whether the client set one | `test_stale_snapshot_is_transient_without_a_client_timeout` |
| Tables listed a stopping gateway | Only `/readyz` knew | [Readiness announcements](CRASH-23-driver-failover.md) | `test_stopping_gateway_is_not_listed` |
| Each `ROUTE` waited for the slowest node | It ran a status round | It is answered from those announcements | `StatusSummaryTest.BoltRoutesWaitForNoOtherServer` |
| The buffer limit closed active connections | A worker chose among its own only | All workers share a `BufferLedger` | `test_bolt_limit_closes_stalled_connections_of_any_worker` |

A driver keeps a table for 10 s, so auto-commit queries survive a stop only if `shutdown_delay_ms` exceeds that.

**Cost.** A mutex for connections that buffer over 256 KiB.
