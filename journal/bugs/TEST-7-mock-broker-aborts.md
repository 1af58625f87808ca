# TEST-7: stopping a mock broker could abort the test process

**Found by** a run of the cluster tests on a loaded machine, in `test_graph_equals_model_under_faults`.

**Cause.** librdkafka's mock closes a stopped broker's listener, binds the port again, and asserts that this succeeds. A `kcat` that another thread was starting still held the
old listener between `fork` and `exec`. The stacks of the failure show that state, and a stress loop gave that assertion in two of three runs.

**Fix.** The harness never starts `kcat` while it stops a broker.

**Test.** `tests/cluster/kafka/test_kafka_mock.py`. **Cost.** None; the failed test is unchanged.
