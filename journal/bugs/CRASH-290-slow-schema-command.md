# CRASH-290: a slow schema command stalls the leader repeatedly

**Found by** `test_largest_schema_is_restored` under ThreadSanitizer on a saturated machine, once. An earlier run there had passed after 57 s.

**Symptom.** During the restore of a schema of 1 MiB, the only sequencer's event loop stalled for about 0.8 s every 1.6 s. The restore failed after about 90 s, since its gateway reached no leader.
The release build showed the same with a quota of 1% of a CPU for each node.

**Cause.** Not the command, as was first guessed: a profile showed the leader encoding and sending the same catalog again and again. Gateways and storage servers subscribe anew after 400 ms without an epoch,
and discarded every message of the earlier subscription. So a message that took longer than that was never accepted, and each new subscription cost the same time again.
Any delay of over 400 ms from all sequencers had the same effect, whatever the schema.

**Fix.** Both accept the epochs of their last 256 replaced subscriptions, if these continue their position. The epochs are committed, and a storage server checks their hash chain as before.

**Rejected.** A growing timeout would slow the failover after every outage of the leader, and `CampaignGuard` relies on the period of subscriptions.

**Cost.** The member still sends such an epoch a second time, for the new subscription. An epoch that arrives in parts is accepted only from the current subscription.

**Test.** `SlowMemberTest.SubscribersAcceptLateAnswers` fails without the fix. With the quota of 1%, the restore took 17 s in one run on a busy machine; without the fix it had not ended after 40 s.
