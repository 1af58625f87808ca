# PROMISE-8: clients gave up on ordinary faults

**Found by** a model tester of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `query --url A,B` failed when A answered 503 | Only a failed connection selected the next URL | `send_with_failover` also tries the others after a retryable 5xx |
| `ingest` failed after 15 s at 2 Mbit/s | The timeout covered the whole upload, and a first request was never repeated | The timeout restarts while the peer acknowledges or sends bytes. A buffering proxy hides that progress, so a large request that times out is repeated with four times the timeout. |
| The Python examples crashed on a proxy's error page | They decoded every error as JSON | Such a reply is a `RequestError`, retryable from status 500 |

**Tests.** `test_clients_fail_over_after_an_error_page` and `test_ingest_outlasts_its_timeout_on_a_slow_link` in
`tests/cluster/cli/test_cli_errors.py`.

**Cost.** A query may wait for its timeout once per URL. A large upload to a paused gateway fails later.
