# Splitting the gateway, the leader and the application of an epoch

## Problem

A review of b3ca8cd found rules that only comments enforced.

- Each worker constructed a whole `Gateway`, with an `Ingester` and a `LeaderSubmitter`, and could use five of its methods.
  `ClusterView` and `EpochTimeline` had a primary and a mirror mode. A mirror's metadata table silently held only one key.
- A query's state was seven booleans, and four mechanisms changed its age.
- `Leader` had about 30 fields and 51 methods. Its three files divided the text, not the state.
- The live log, the replay of the WAL and the offline recovery each had a copy of the steps that apply an epoch.
- Message numbers were literals in 20 files. Two lines of work had both taken 15.

## Design

| Part | Thread | Owns |
| --- | --- | --- |
| `Gateway` | Main loop | Ingestion, commands, backups, status |
| `ClusterFollower`, `EpochTimeline` | Main loop | The feed, probes, the route to the leader, metadata |
| `SharedGatewayState`, `ViewPublisher` | Any | All that a worker reaches of the main loop |
| `ClusterView`, `TimelineView` | Each loop | The epochs and the leader's state, as last published |
| `QueryFrontend` | Each loop | Admission, coordination and reads |
| `FreshnessMonitor` | Each loop | A query's age: tracker, witnesses, cross-check and watermarks |

`Leader` admits batches, seals and replies. `CommandExecutor`, `CatalogPlanner`, `CatalogMemoryChecker` and `ProbeQueue` work on
`LogTail`, the uncommitted end of the log. `EpochApplication` has the steps of an epoch; its callers keep the latch and the memory charge.

## Options

None of the rejected ones was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The main loop's view | The follower as a subclass of the view: the same two modes, behind virtual calls | The main loop has a view like a worker's, updated by a direct call. It shares the timeline entries. |
| Confirmations | An event in each update | The newest one is part of `FollowerState`, which replaces its predecessor. Only `TimelineChanges` must still arrive one by one, which matters for publishing through an atomic pointer. |
| Duplicate message numbers | A plain enum accepts them. Consecutive enumerators hide the wire numbers. | One list generates the enum and a `switch`, where a duplicate does not compile. `raft` therefore depends on `rpc`. |

## Differences in behavior

- The main loop's view learns that the leader's connection is lost with the next update, within one probe interval, as workers always did.
  Submissions ask the follower, which knows at once.
- The copies of the apply steps had diverged. The replay charged memory to every replica if any partition had records in the epoch.
  It now follows the live log, and charges a replica only for its own.
- Witnesses, readiness announcements, submission marks, the record of a removed node and the end of a deleted hub's split no longer
  wait for cluster version 3, because every running peer understands them.

## Cost

Instructions under Callgrind, in a server with the gateway and storage roles and one worker. One HTTP connection sent 5,000 lookups
of absent nodes with `max_staleness_ms`, one at a time. That is nearly the cheapest query, so the coordinator's share is high.
Three alternating runs:

| | Before, 9dcae84e | After, ae7a7087 |
| --- | --- | --- |
| Coordinator, admission and age, without callees, per query | 2,030; 2,032; 2,027 | 2,234; 2,241; 2,233 |
| The whole process per query, with its start and its epochs | 52,300; 53,037; 52,574 | 53,636; 53,187; 53,516 |
| Feed updates in the run | 406; 476; 384 | 572; 490; 411 |
| The main loop per feed update | 3,859; 3,879; 3,755 | 4,601; 4,688; 4,544 |
| One apply step of an empty epoch | 549; 562; 564 | 563; 560; 552 |

A query costs about 205 instructions more, 0.4% of the process's, probably for calls that now cross translation units. The total also
follows the number of epochs, which depends on the machine's load. The checkout workload was not timed.

The split of the leader left every coverage count of 60 simulation seeds unchanged. The gateway's split has no such comparison:
workers no longer construct components that draw random numbers, so each seed takes another course.
