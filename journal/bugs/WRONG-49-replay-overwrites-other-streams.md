# WRONG-49: the replay of a quarantined message overwrote later writes of other streams (never released)

**Found by.** A model tester of the fix of LOSS-28.

**Symptom.** An HTTP stream updated one node and deleted another. A schema change then applied two older quarantined
messages, which undid both writes. Nothing reported it.

**Cause.** The replay learns of later writes only from the source's topic.

**Fix.** A quarantined message stores the sum of all other streams' positions, and is replayed only while that sum is unchanged.
The leader checks the sum as it admits the batch (`rpc/metadata/replay_guard.h`), since a gateway's view may be old. Otherwise the source
reports the message, and is not fresh.

**Test.** `test_replay_never_overwrites_another_stream` and `RefusesAReplayAfterAnotherStreamHasAdvanced`, which fails without the leader's check.
`RefusesAReplayBehindAnUncommittedBatchOfAnotherStream` fails if that check omits the batches that are not committed yet.

**Cost.** Any write of another stream prevents the replay, also one to other nodes, so LOSS-28 is only reported in such a
cluster. Each batch with a quarantined message visits all streams; not measured.
