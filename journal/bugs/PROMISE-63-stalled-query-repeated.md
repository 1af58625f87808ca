# PROMISE-63: a query on a stalled partition used its timeout once per URL

**Found by** a model tester of the clients; it is the rest of PROMISE-36. With a paused partition and four URLs,
`--timeout-ms 2000` took 7.6 s.

**Cause.** Such a query ends with `UNAVAILABLE`, after which the client sent it to the next URL with the full timeout.

**Fix.** The gateways that answer share the timeout. When it is used up, the other URLs share one more second. The same case
takes 2.8 s. The manual said that such a query is not repeated at all, and now states this bound.

**Rejected.** A gateway that is cut off also answers 503 at the end of the timeout, so stopping there would bring PROMISE-8
back. Dividing the timeout in advance would fail long queries on a healthy cluster.

**Test.** `test_gateways_share_the_timeout_of_a_query` in `tests/cluster/cli/test_cli_errors.py`.

**Cost.** After a gateway that is cut off has used the timeout, only a short query succeeds on the next one.
