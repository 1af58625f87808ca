# PROMISE-111: `import` did not retry the first request of a sender thread

**Found by** a model tester of the command line. With the gateways down at that request, `import` failed at once despite `--retry-seconds`.

**Cause.** A client that has never had an answer assumes a wrong URL. Each sender has a client of its own, which did not know that the
command had already read the schema.

**Fix.** `import` marks the senders' URLs as verified, as `backup` and `restore` do.

**Test.** `test_import_retries_the_first_request_of_a_sender` in `tests/cluster/test_failover_after_503.py`.
