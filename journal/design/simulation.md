# Whole-system simulation

## Problem

Tests on real processes reach perhaps ten fault sequences a minute and cannot be replayed. The
recovery rule for old disks, log trimming and `age_ms` each fail only under two or three
overlapping faults.

## Options

| Option | Why or why not |
| --- | --- |
| Simulate only the I/O-free cores (Raft, closing) | Cheap, but most risk is in the code between the cores: resubmission, subscription switching, trimming against checkpoints. |
| Roles written against `EventLoop`, `Network` and `FileSystem`, all three simulated | Chosen. The roles run unchanged, and there is no `if (simulated)` anywhere. The TCP transport and HTTP stay outside, so the tests on real processes cover those. |
| Intercept system calls | Covers the transport too, but worker threads make it non-deterministic. |

Disk work is a closure that the simulator runs atomically at a later time. That hides a crash between
a write and its sync inside one closure, so the disk can also fail at the n-th operation and take the
process down there.

The reference graph avoids two dependencies that a client cannot observe. Each stream uses its own
nodes, so the interleaving of streams does not matter. Every upsert of the edge type with a TTL sets
all properties, so it does not matter whether the edge had expired at the upsert's epoch.
`tests/cluster/queries/test_model.py` covers both cases, by asking for the epoch of each request.

One seed takes about 0.1 s of CPU and checks about 600 answers.

## Planted defects

Share of seeds that detect each defect:

| Defect | Seeds |
| --- | --- |
| One-sided delete | 300 of 300 |
| Hop at the newest epoch | 300 of 300 |
| Repeated batch | 271 of 300 |
| Ordinary vote after a disk rollback | 35 of 300 |
| Acknowledging before the sync | 0 of 300 at first; then 39 of 200 |

The last one was missed because a write was pending for under 1 ms, so a power loss almost never fell
between an acknowledgement and its sync. The fault `cut_all_power_with_slow_disks` widens that
interval. The rollback defect has a scripted fault too (`forget_acknowledged_writes`).

The server has no switch for a defect. With the one-sided delete compiled in temporarily, all six cases of
`tests/cluster/queries/test_model.py` (3 seeds, on 1 and 5 partitions) fail within a second.

## Bugs found in the system

| First seed | Bug |
| --- | --- |
| 634 (10 of the first 5,500 failed this way) | After a sequencer was replaced and everything restarted with the original configuration, the new member led, and nodes that knew only the original members never recovered. |
| 433 | `age_ms` was too small. A restarted gateway estimated the age of an epoch older than its first probe from epoch timestamps. With one sequencer down and one clock behind, timestamps advance by only 1 ms per epoch. See `freshness.md`. |
| 3039317 (1 of 100,800) | A query got `INVALID_QUERY` for a label of an acknowledged schema. Every node had lost power just after the acknowledgement, and a partition stayed paused, so no running node knew that the schema's epoch was closed. The gateway now waits for a committed schema also while closing is stalled, and fails with a retryable error. The underlying gap, that the known closed epoch can be lower after such a restart, was closed later; see [epoch-protocol.md](epoch-protocol.md#acknowledging-only-what-a-restart-remembers). |

Seeds refer to the commits that found them: any change to the code changes what a seed does.

## Bugs found in the simulation itself

Each was a false alarm, and each correction keeps the check:

- A session was bound to the epoch of a single query that failed, although an HTTP client never sees
  that epoch. Batches, whose label is always reported, still bind it.
- A server that joined during a network partition was reachable from both sides, so the "minority"
  could reach a new leader. It is now cut off from the minority too.
- A power loss scheduled for a stopped process hit its successor after the faults had ended.
- Simulated servers did not answer version requests, so the status called them down.
- The final fresh read began 0.7 s after the faults ended, while two replicas of one partition were
  still inside injected disk operations of up to 2 s. In runs with a slow disk, the check now starts after those 2 s, and the
  20 s for recovery still count from the end of the faults. This was the one failure in 108,000 seeds
  at commit `2ebcb9c`.
