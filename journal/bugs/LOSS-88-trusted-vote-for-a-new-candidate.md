# LOSS-88: a restarted member led with a trusted vote before it had heard the replicas

**Found by** a model tester of the core. The result was that of [LOSS-87](LOSS-87-close-records-in-the-campaign-guard.md).

**Cause.** A member waited for the storage nodes' subscriptions only after a reboot. A restarted process campaigned within 100 ms, and the trusted member's vote counted as active.

**Fix.** While the override holds, a member supports a pre-vote, its own included, only once that candidate's process has campaigned without a gap for one round of subscriptions.
Members forward subscriptions to each other, so the candidate then knows what its voter knows. A candidate that was paused or cut off starts again.

| Option | Verdict |
| --- | --- |
| Every restarted member waits | It would delay ordinary elections. |
| The trusted member withdraws once storage nodes are ahead of it | Its disk may be current and only behind. The override on two members would then elect nobody. |
| The candidate's last epoch in `VoteRequest` | It needs a cluster version, which an old disk does not know. |

**Wrong guess:** that the delay could be the member's own settling time. That is 0 on a disk from before the first entry, and the test then elected the old log in some seeds.

**Test.** `CampaignGuardTest.TrustedVoteWaitsUntilTheCandidateHasHeardTheStorageServers`, with 20 seeds.

**Cost.** An election that needs a trusted vote takes 0.6 s longer per sequencer. No message changes.
