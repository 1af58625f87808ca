# CRASH-99: a follower's slow link limits all ingestion

**Found by** a model tester of durability.

**Symptom.** With one storage node down, and the follower that fed another limited to half of the stream's rate, the producer was 14 s behind after 30 s. The status
blamed the partition. If that link failed completely, the lag stayed at 0.1 s.

**Cause.** A subscription counts any received byte as activity. It tried another member only if a read waited for an epoch, and none waits at the replica that determines
the closed epoch.

**Fix.** `DeliveryLagMonitor` compares each delivery's arrival with its epoch's timestamp. If the delay exceeds the shortest one by 300 ms for half a second and does not fall, while the apply and the WAL keep up,
the subscription starts a trial at another member. As before, it moves only if that member is not behind. If the preferred member lags again after the return to it, the next return waits for 60 s.

**Failed attempt.** A threshold of one second was never reached, because the throttle holds the lag at one to two times `target_lag_ms`. With a `target_lag_ms` below 300, a slow member can still go unnoticed.

**Rejected.** The member's committed epoch in a delivery shows no lag until the window of 4 MiB is full, and none at all if the member's own log is behind.

**Cost.** If the server's own link is the slow one, each trial may repeat a window of epochs. Trials that do not help therefore back off to one in 64 s.
A storage server whose clock is over 500 ms ahead makes eight trials. While the follower's link stays slow, a return to it can cause a lag of about a second once a minute.

**Tests.** `StorageServerLeavesAFollowerWithASlowLink` and `StorageServerLeavesAFollowerThatFallsBehind` of `SlowMemberTest` fail without the fix. `DeliveryLagMonitorTest` covers the backoff.
