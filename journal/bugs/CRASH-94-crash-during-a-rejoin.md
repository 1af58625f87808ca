# CRASH-94: a crash just after a restart stops writes while a sequencer is down

**Found by** a model tester of the core.

**Symptom.** With one of three sequencers down, another was restarted, and killed up to 10 ms after the election. No leader was elected again, in 7 of 7 runs. The status
named no cause, and `trust-sequencer` did not help.

**Cause.** The leader has appended the nonce of that start, but the restart record advances only when the member applies the entry. The next start has the same restart
count with other random bits, so candidates took it for rolled-back memory and discounted its vote.

**Fix.** The restart record lists the last 16 starts that have not seen their nonce recorded. From cluster version 5 on, a start presents them as its predecessors in each `PeerUpdate`,
and a record of one of them does not supersede it. A rolled-back machine lacks the starts after its snapshot, so it is still superseded.
The status now lists a member whose vote is discounted as recovering, and a trusted start begins a new lineage, so `trust-sequencer` ends that wait at any version.

**Rejected.** Advancing the count at each start lets a rolled-back machine pass the recorded count. Reusing the unrecorded nonce needs no message, but leaders keep a follower's matched index for each nonce,
and a vote names a nonce.

**Cost.** After N unrecorded starts in a row, the 12 random bits miss a rollback with a chance of N + 1 in 4,096 instead of 1. The record lists them only from cluster version 5 on ([CRASH-401](CRASH-401-rollback-loses-a-vote.md)).

**Tests.** Both cases of `InterruptedRejoinTest` fail without the fix. `restart_lineage.pml` checks that an active start has the state of the latest recorded one, and that crashes alone supersede none;
its planted defect `FORGET_PREDECESSORS` is this bug.
