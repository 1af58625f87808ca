# LOSS-88: a restarted member led with a trusted vote before it had heard the replicas

**Found by** a model tester of the core. The result was that of [LOSS-87](LOSS-87-close-records-in-the-campaign-guard.md).

**Cause.** A member waited for the storage nodes' subscriptions only after a reboot. A restarted process campaigned within 100 ms, and the trusted member's vote counted as active.

**Fix.** Until its log has reached a leader's commit index, a trusted member supports a pre-vote, its own included, only once that candidate's process has campaigned without a gap for one round of subscriptions.
Members forward subscriptions to each other, so the candidate then knows what its voter knows. A candidate that was paused or cut off starts again.

| Option | Verdict |
| --- | --- |
| Every restarted member waits | It would delay ordinary elections. |
| The trusted member withdraws once storage nodes are ahead of it | Its disk may be current and only behind. The override on two members would then elect nobody. |
| The candidate's last epoch in `VoteRequest` | It needs a cluster version, which an old disk does not know. |

**Wrong guesses.** That the delay could end with the override, at the first message of a leader: in some seeds that leader then failed, and the old log was elected.
That it could be the member's own settling time, which is 0 on a disk from before the first entry.

**Test.** `CampaignGuardTest.TrustedVoteWaitsUntilTheCandidateHasHeardTheStorageServers`, with 20 seeds.

**Cost.** An election that needs a trusted vote takes 0.6 s longer per sequencer. No message changes.
