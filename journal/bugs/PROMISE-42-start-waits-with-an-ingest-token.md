# PROMISE-42: `cluster start` waited for its whole timeout with an `ingest` token

**Found by** a test of WRONG-9, which restarted a cluster with such a token in `EPOCHGRAPH_TOKEN`. The command printed nothing for minutes.

**Cause.** Its readiness query was repeated after every error but `UNAUTHENTICATED`.

**Fix.** `FORBIDDEN` ends the wait too, with the gateway's message. The nodes keep running.

**Test.** `test_start_does_not_wait_with_a_token_that_may_not_query` in `tests/cluster/cli/test_cli_cluster.py`.
