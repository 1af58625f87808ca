# Close records, and the messages of an epoch

## Problem

A gateway acknowledges an epoch only once a committed entry records its close ([WRONG-11](../bugs/WRONG-11-epoch-after-reconnect.md)). Under load that entry was the
next epoch, so the median acknowledgement took one and a half intervals. A profile of 0.2.1 also counted about 144 messages per epoch, and two cores at any event rate.

## Recording a close

| Option | Verdict |
| --- | --- |
| Seal an empty epoch at each close | Tried earlier: 5 to 6 ms less, for up to 0.9 cores, because every storage server applies it |
| Seal the next epoch early, at each close | Not built. The interval becomes the closing latency, which about doubles the cost of apply per epoch. |
| Keep the closed epoch beside the log, in each member's state file | Not built. A new leader would have to read it from a quorum, with its own rules for old disks. |
| **A Raft entry that is no epoch** | Ten messages, and one sync on each sequencer |
| Send that entry to just a quorum | Not built. It saves four messages and two syncs of six, but one descheduled member then delays every acknowledgement. |

A close record repeats the epoch and the timestamp of the entry before it, so it needs no new format, only cluster version 4. It is outside the hash chain, because
storage servers never receive it. If the next epoch is due within 2 ms, that records the close instead.

`EpochHistory` keeps one record per log index, and that of a close record repeats its epoch's position. Three things depended on one entry per epoch:

- An election treats the entries up to a closed epoch as committed. The close records after that epoch have the same number but may be uncommitted, so it takes the first.
- The throttle's ledger is keyed by an epoch's start offset. The record's bytes therefore count toward the next epoch.
- `backup recover` has its own replay loop.

No replica can prove that a log lacks a close record. That matters only if a majority of the sequencers' disks is rolled back to just before it, and then loses no event.

## Messages

`EpochCostTest` runs the benchmark's shape in the simulator: six sequencers, six gateways, six storage servers, 9 ms epochs and a request every 5 ms.

| Messages per epoch | Count | Change |
| --- | --- | --- |
| Entry and reply | 10 | A follower replies once, after its write, or after 10 ms. |
| Commit notice | 5 | It gets no reply. That of a close record travels with the next entry. |
| Close record and reply | 10 | New |
| Deliveries | 6 | |
| Reports | 8 | They go to the leader, and to the feeding member every 50 ms or each quarter of the window. |
| Among members | 3.6 | Reports are broadcast every 100 ms instead of 30. |
| Feed updates | 6 | The commit and the close wait up to 20 ms for the record. |
| Requests and replies | 3.6 | |
| Probes and replies | 5.4 | A periodic probe uses the next entry's round, instead of ten messages of its own. |
| Others | 1.5 | |
| Pings, headroom and capacity, at fixed intervals | 6.3 | |
| All | **65.4** | The target of 60 is met only without the last row. |

- **Gateways never ended a subscription.** Each starts at the first member and then moves to the leader, and the first one kept sending. That was 12.4 of the 18.4 feed updates
  per epoch. The cancellation is a subscription after the largest epoch, which 0.2.1 understands too.
- A probe that a request waits for still has a round of its own, and flushes that gateway's feed. So does a new catalog: with it delayed, two bulk load tests failed,
  because gateways learned of the load's commit at different times.
- With over 64 storage servers, the members gather the reports as before.
- Previews of [25a88fa](epoch-latency.md) were not ported. They add 12 messages to save a trip, which gained 0.8 ms there. Between sites they save nothing: the
  commit notice must still cross.

A worker's view now queues its updates. Only a worker with a request in progress is woken for each; an idle one is woken about ten times a second, and applies the queue
before its next request. A busy sequencer skips its 10 ms tick.

## Results

Single runs on 10 CPUs of a busy machine with one disk, so only the medians and the cores mean much. "After" includes other changes of the same day.

| | Before | After |
| --- | --- | --- |
| Six servers, 3,000 events/s: acknowledgement p50; p99, ms | 16.4; 28 | 10.1; 25, and 9.5; 15.5 |
| The same: sequencers' cores; all servers' | 0.91; 1.81 | 0.87; 1.81, and with few queries 0.80; 1.55 |
| 300 storage processes, 20 gateways, 10,000 events/s: acknowledgement p50; p99, ms | 95; 147 | 69; 98 |
| The same: sequencers' cores; all servers' | 1.29; 4.71 | 1.18; 4.60 |

**The cores did not fall as expected.** The close record's syncs and wake-ups take most of what the other messages saved. In a profile, the sequencers' loops have no
function above a few percent outside the kernel's send and wake-up paths. A follower still wakes six times per epoch: for the entry, the notice, the record, two completed
writes and a report. Fewer would need fewer feeding members, or writes on the loop, which a stalled disk would then block.
Alone, the close record lowers the slowest acknowledgement of `EpochCostTest` from 18.2 to 12.1 ms. The other changes were measured only in messages.
