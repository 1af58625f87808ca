# PROMISE-105: `backup` and `status` did not fail over after a 503

**Found by** a model tester of the operator's tools. Behind a proxy that answered 503 for its dead gateway, both failed although the second URL was healthy. 0.2.0 has the bug too.

**Cause.** `ApiClient::send_request` changes the URL only after a connection error. `backup` repeated the download of the streams' states through it, and `status` and the start of the interactive shell called it once.

**Fix.** `backup` repeats that download at the next URL after any retryable error. The other two use `send_with_failover`.

**Test.** `tests/cluster/test_failover_after_503.py`, for `backup` and `status`.

**Cost.** None known.
