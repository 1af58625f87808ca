# PROMISE-36: `query` and `shell` repeated a timed-out query on every gateway

**Found by** a model tester of the clients; the fix of PROMISE-8 caused it. With four URLs, `--timeout-ms 2000` took 7.6 s.

**Cause.** The client failed over after every retryable status from 500 on, each time with the full timeout.

**Fix.** A gateway's `DEADLINE_EXCEEDED` is final. PROMISE-63 covers `UNAVAILABLE` after the timeout.

**Test.** `test_timed_out_query_is_not_repeated` in `tests/cluster/cli/test_cli_errors.py`.

**Checked.** A gateway whose sequencers and storage nodes have just been paused answers `UNAVAILABLE` or `STALE_SNAPSHOT`, so
`query --timeout-ms 300` still failed over in 10 of 10 attempts.
