# WRONG-29: corrected `brokers` ignored `"latest"`

**Found by.** A model tester of the clients and connectors.

**Symptom.** The first `PUT` named a Kafka cluster without the topic. The corrected one applied the topic's
whole history.

**Cause.** `"latest"` of a missing topic means offset 0, and the source did not record in which cluster.

**Fix.** The binding holds the cluster id also for a missing topic. A source that has never seen its topic
resolves its start again in another cluster.

**Test.** `test_corrected_brokers_resolve_latest`.

**Cost.** None.
