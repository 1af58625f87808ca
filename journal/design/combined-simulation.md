# All features in one simulated run

## Problem

Bulk loads, merge rules, suppression, drops and hub merges share the applier and the catalog. Commit 25a88fa simulated them
apart: a seed with a load proposed no hubs, and rules and drops had a scenario of their own, whose drops touched two nodes only.
No run dropped a property of a loaded hub during its merge.

## Design

Each seed draws a subset of the features, and one reference graph checks all of them. 35% of the seeds have none, so that the
plain workload keeps its coverage. 16% have all, and memory limits among their faults. With independent draws, by calculation,
only one or two of 1,000 seeds would reach everything.

A reply gives the streams' positions, but not the order of a schema change among the events. The reference needs that order.

| Option | Verdict |
| --- | --- |
| Stop all producers around each change | Not built. No event would be in flight during a change. |
| Separate labels for the changes | That is the scenario of 25a88fa, which remains. It meets no load. |
| Only the events that use a droppable name wait, and store the index of their schema version | Chosen. Each version adds a label, so a reply's catalog shows its version, and a drop or a shorter TTL becomes a filter of the reference graph. Other events and all replays continue. |

## Coverage

Seeds 0 to 999, all of which passed:

| Path | Count |
| --- | --- |
| Committed bulk loads | 253 |
| Upserts that a merge rule changed; that were suppressed | 55,054; 15,253 |
| `if_exists` on a present element; on an absent one | 21,035; 30,296 |
| Dropped properties; dropped edge types; TTL changes | 505; 387; 866 |
| Finished hub merges; abandoned ones | 634; 34 |
| Runs with a load, rules, suppression, `if_exists`, a drop, a TTL change, a hub merge and a memory limit | 36 |

CI fails if one of these is 0. A seed executes 93,000 tasks on average; one of 0.2.1 executed 91,000.

## A planted defect that was found by luck

With the new workload, the search for `kAcknowledgeUnrecordedClose` took 408 s. I suspected that loads had diluted the faults, but
0.2.1 also detected it in none of its first 200 seeds. It needs a restart within milliseconds of an acknowledgement, and then a reply
while a partition is down.

| Change, cumulative | Detecting seeds |
| --- | --- |
| None | 0 of 200 |
| A fault that restarts the cluster directly after an acknowledgement | 1 of 100 |
| Slow disks until that acknowledgement | 1 of 200 |
| The probe query `RETURN 1`, which needs no partition | 2 of 200 |

These samples are too small to rank the three changes. `RETURN 1` also succeeds at an epoch before the first schema. Readers then
used that epoch as `at_epoch`, and three seeds failed with a correct `INVALID_QUERY`; such epochs are no longer drawn.
