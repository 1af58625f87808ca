# A check of the fixes of sequencers and storage nodes

A model tester of the core read the fixes of CRASH-13, 56, 89, 94, 97 to 101, 280 and 290, PROMISE-121, 137 and 141, R26, R43 and SEC-14, and ran separate processes on a busy machine.
Two of them had caused bugs, now fixed: [LOSS-400](../bugs/LOSS-400-brief-read-outage-discards-all-replicas.md) and [CRASH-401](../bugs/CRASH-401-rollback-loses-a-vote.md).

## What held

| Run | Result |
| --- | --- |
| Seven runs against a model of the graph, two of them mixed with 0.3.0: 184 kills of a rejoining sequencer, 17 series of pauses, 9 link delays of 220 to 600 ms, 28 restarts of several nodes, 12 empty disks, and 9 restarts after erasure checkpoints | 858,210 events; all 6,535 reads of every edge were exact, and writes always resumed |
| `history.run` with bulk loads, and at three sites with self-repair; timing was not checked | No violation in 40,485 replies |
| Two bulk loads with extreme ids, 1,024 properties, strings of 8 MiB and 130,000 distinct strings; restores of this release's and 0.3.0's backups into another partition count | Equal to ingestion by 0.3.0 |
| Imports, and restores of rows of up to 32 MB, through a gateway of 256 to 512 MiB; restarts with 165 to 512 MiB | None failed that had succeeded before the fix of CRASH-89 |
| The reproductions of CRASH-94, 97, 98 and 101 | Pass |

## Changed tests

None is less strict, apart from one timeout.

| Test | Review |
| --- | --- |
| The simulation's quarantine check | The old one compared two reads from different moments. A listed offset still fails if a later status has not reached it, and otherwise the whole check repeats. A repetition adds to the run's counters again. |
| `CopyAfterADroppedBufferIgnoresTheRateLimit` | The old test required CRASH-13. Exactly three copies still prove that the buffer was dropped. |
| `SourceThatASlowCopyHasFilledCatchesUp` | The bandwidth limit keeps the old workload, and the assertions are unchanged. |
| `SlowMemberTest` | The limits are the same or shorter, and one case also requires an acknowledgement. |
| The latch test with 513 threads | It replaces a check of a limit that no longer exists, and tests exclusion. |
| `test_long_value_that_fits_is_promoted` | It waits up to 60 s instead of 15 s, and still fails without the fix. |

The real-process tests of CRASH-13 and CRASH-56 were removed, so only the simulator covers unpaced copies.

## Leads

- If all sequencers start during a read outage, each treats its log as lost, and does not read it again. They keep their files, and a restart restored writes. Before the fix of CRASH-98 they stopped, so a supervisor restarted them.
- An unreadable header still ends a bulk load's run file there, without the check of LOSS-400. Not run.
- Reading an unreadable end file removes it. Whether an offline tool can reach that code was not checked.
- Only read: the unpaced copies, R26, R43 and the handover of CRASH-280.
