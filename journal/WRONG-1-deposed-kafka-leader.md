# WRONG-1: a deposed Kafka leader made stale data look fresh

**Found by.** A model tester of the Kafka source.

**Symptom.** A leader was cut off from its controller. 30 s after its successor had acknowledged messages,
results lacked them with an `age_ms` of 222.

**Cause.** The monitor took the metadata and the end offsets from whichever broker was connected, so the old
leader confirmed itself.

**Fix.** Each sample first asks the topic's replicas who leads (`leader_confirmation.h`). librdkafka merges
those answers by leader epoch, so the offsets then come from the current leader. A session does the same
before it starts and for each sample of its merge, and refreshes the leaders of its fetching client once a
second.

**Failed attempt.** Requiring every in-sync replica stalled `test_graph_equals_model_under_faults`, whose mock
never removes a stopped broker from that set. A minority below `min.insync.replicas` cannot commit, so it need
not answer.

**Test.** `test_deposed_leader_does_not_prove_freshness`, and `LeaderConfirmationTest`.

**Cost.** One metadata request to each replica for each sample. With `min.insync.replicas` 1, a crashed
follower stops the source until Kafka removes it from the in-sync set. The gateways must reach the followers
too.
