# TEST-5: a new mock Kafka cluster already has the test's topic

**Found by** a full CI run: under ThreadSanitizer, the set-up of `test_other_brokers_reset_the_watermark` could not create `orders` (error 36).

**Cause.** The mock of librdkafka 2.0.2 creates every topic that a metadata request names, also for a client with `allow.auto.create.topics=false`.
Its ports are ephemeral, and soon reused: 300 mocks in a row had 845 distinct ports among 900. Some gateways retry a closed mock: those of a test that
has left its `with` block, and those of the release fixtures, whose source `orders` has a fixed address. One of them can reach a new mock while that
test's cluster starts. Which client it was in the failed run is not known.

**Fix.** A mock's brokers listen only once its first topic exists.

**Test.** `test_metadata_request_does_not_precede_the_first_topic`. **Cost.** None.
