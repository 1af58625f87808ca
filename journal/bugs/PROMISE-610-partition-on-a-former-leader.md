# PROMISE-610: with `client.rack`, a source stopped after a reassignment

**Found by** a model tester of the fix of CRASH-570, which did not cause it: 0.3.0 has it too. A reassignment made the follower from which a source read the partition's leader, and removed the former leader. The source stopped, and stayed `running` without an error. Its age was correct, and no result was wrong. With replicas that change from 1,3 to 3,2 under transactional load, 6 of 12 sources with `client.rack` stopped for over 110 s, and none of 6 without it.

**Cause.** A race in librdkafka 2.15.1. The follower refuses a fetch with the old leader epoch, so the client starts an asynchronous migration of the partition to the old leader. If the new metadata arrives before that migration has begun, `rd_kafka_toppar_broker_update` finds the partition on the right broker, records that broker's id, and does not cancel the migration. The partition then fetches from the old leader forever: the error handler compares the recorded id, which is the leader's, and each metadata update takes the actual broker for a preferred replica. A debugger showed this state (`rktp_broker` 1, `rktp_broker_id` and `rktp_leader_id` 3) in nine stopped sources. The order of events is inferred from the code.

The stall detector replaces a fetch client in this state within seconds. It does not run while the reader waits for the gap verifier, which has a client of its own. By the code, that wait ends after two timeouts of 60 s; such a recovery was not observed. 0.3.0 has no stall detector, and a source whose fetch client had this state was still stopped after 167 s. A takeover ends it.

**Fix.** `scripts/install-librdkafka` changes two conditions in `rdkafka_topic.c`. An update to the current broker cancels a pending migration. A partition whose recorded id is the leader's does not count as being on a preferred replica, so the next metadata update corrects any other way into this state. With the fix, none of 8 sources stopped in 47 reassignments.

**Options.** A shorter timeout in the gap verifier would only shorten the stop, and would fail slow fetches. Ignoring `client.rack` there would fetch transactional topics from other racks.

**Cost.** Metadata that arrives just after a leader has named a preferred replica cancels that migration, and the next fetch repeats it. There are two more changes to carry into a new librdkafka.

**Open.** One source of 0.3.0 with `client.rack` halted during reassignments, reporting a truncated log that was intact. The same comparison of ids decides whether a follower's `OFFSET_OUT_OF_RANGE` is final, so this may be the cause. It has not repeated.

**Test.** `test_preferred_follower_becomes_the_leader` in `tests/peers/kafka/test_real_kafka.py`.
