# A check of the core before 0.3.1

A model tester ran `a5c72eb0` as separate processes, on seven CPUs of a busy machine, with a checker of its own. It found
[CRASH-450](../bugs/CRASH-450-bounded-read-moves-the-window.md), [CRASH-451](../bugs/CRASH-451-long-stall-discards-aggregates.md), [CRASH-452](../bugs/CRASH-452-many-lists-end-a-storage-node.md), [WRONG-453](../bugs/WRONG-453-reconnection-lowers-the-epoch.md) and [PROMISE-454](../bugs/PROMISE-454-shedding-under-a-cpu-quota.md).

The checker compared each answer with a model at the reply's positions. It also checked atomic batches, acknowledged epochs, `age_ms`, the four epoch options, the order of epochs on a connection,
Bolt transactions and bookmarks, and that a checkout and its retries apply once.

| Test | Result |
| --- | --- |
| Six histories with 112 faults: kills, pauses, slowed processes, emptied disks, stalls of up to 22 s and memory limits, beside a hub of up to 5 million edges with 20,000 to 100,000 events/s | 3.9 million answers were right, no event was lost, and no process ended. 85 replies were over 100 ms late, all in runs that paused gateways. |
| 16 handovers for low memory (CRASH-280) | No violation. Which member won was not checked. |
| Reads beside waiting checkouts (CRASH-410) | 700 of 700 were answered. |

Constant folding can swallow `THROTTLED`, but by reading it gives no wrong answer: the differing plan fails the comparison of `plan_hash`.

## Leads

- In the overloaded history, where about 6% of the reads scanned by design, most checkouts timed out on a stored sum for tens of seconds. The cause was not isolated.
- By reading, a throttled compilation in the aggregate worker counts as a complete search, which an idle partition does not repeat.
- Not run: network partitions, the loss of unsynced writes, clocks and TLS.
