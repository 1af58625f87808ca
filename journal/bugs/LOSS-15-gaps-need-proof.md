# LOSS-15: changing `cleanup.policy` hid compacted messages

**Found by.** A model tester of the connectors.

**Symptom.** After a halt, the operator set the policy to `delete`. The source then ran, fresh, without 20
compacted upserts.

**Cause.** A gap in the offsets was judged by the topic's current policy.

**Fix.** `GapVerifier` reads each gap with `read_uncommitted`, and accepts it only if every offset holds a
marker or an aborted message. librdkafka delivers no markers, but moves its position for each, so the verifier
polls one queue element at a time.

**Rejected.** Saving the halt in the binding: it misses a policy that was changed before the source's first
contact.

**Test.** `test_removed_message_halts_whatever_the_cleanup_policy`.

**Cost.** A topic with transactions is fetched twice, by a fourth client. If the topic is not compacted, only
the first 8 MiB of a gap are verified.
