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

## A successor outside the in-sync set

**Symptom.** On Kafka 4.1, a deposed leader that was its own in-sync set confirmed itself again. Data 60 s old had an `age_ms` of 148.

**Wrong guess.** A successor would be in the in-sync set that the old leader reports. It need not be: it can be an eligible leader replica
(KIP-966), win an unclean election, or have joined the set in a change that the leader proposed but never saw committed.

**Fix.** The replicas that do not name the leader must be too few to acknowledge a message, or be ineligible on all three paths. The reader keeps the
old rule, so that consumption continues. Two related replies also counted as proof, and no longer do: an end offset below the saved position, and
one of another topic id or cluster id.

**Rejected.** The first condition alone: with Kafka's default `min.insync.replicas` of 1, every broker restart would fail all bounded queries.

**Test.** `test_sole_in_sync_replica_is_read_but_proves_no_freshness`, `test_end_offset_below_the_position_proves_no_freshness`.

**Cost.** Without `DescribeConfigs`, a source is stale while any replica is down.
