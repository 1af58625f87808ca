# PROMISE-114: an undocumented refusal of a replay after a topic grew from one partition

**Found by.** A model tester of the fix of LOSS-65, which caused it. No release has it.

**Symptom.** A partition was added, and got an invalid message before the source noticed it. The source refused the replay and named the message, for a reason that `docs/kafka.md` did not list.

**Cause.** With one partition the source does not run `OrderVerifier`, so it knows no timestamps of deletes. The messages read until then count as a delete at the time of the growth.

**Fix.** The documentation lists the case. The refusal stays: without it, the replay could restore a node that the first partition deleted later. Avoiding it needs those timestamps on topics with one partition too.

**Test.** `test_message_that_precedes_the_growth_from_one_partition_is_not_replayed` in `tests/cluster/test_kafka_replay_order.py`.
