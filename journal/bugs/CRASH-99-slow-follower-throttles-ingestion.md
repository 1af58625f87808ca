# CRASH-99: a follower's slow link limits all ingestion

**Found by** a model tester of durability. **Open; no fix was tried.**

**Symptom.** With one storage node down, and the follower that fed another limited to half of the stream's rate, the producer was 14 s behind after 30 s. The status
blamed the partition. If that link failed completely, the lag stayed at 0.1 s.

**Cause.** A subscription counts any received byte as activity. It tries another member only if a read waits for an epoch, and none waits at the replica that determines
the closed epoch.

**Suggested fix.** Start a trial once the subscription has been behind the member's committed epoch for a second while its own apply and WAL are idle.

**Test.** `SlowMemberTest.StorageServerLeavesAFollowerWithASlowLink`, an expected failure in the simulation.
