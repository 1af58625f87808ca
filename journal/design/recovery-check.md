# Checking the recovery from outages

The fault histories run far below the capacity and skip freshness (R48), so none noticed an outage that outlasted its trigger.
`scripts/check-recovery` checks that; [the manual](../../docs/testing.md#recovery-from-outages) has the criterion. It checks no rows, and trusts `age_ms`, which the other histories verify.

## Method

Three sequencers, three storage nodes and two gateways share one CPU, so that Python clients can saturate them. The data is on tmpfs.
The capacity is the rate at which events become visible during 20 s of saturation, and a run fails if the CPU idles then. Each gateway gets ten bounded queries a second.

| Load | During the outage | Backlog | Its time |
| --- | --- | --- | --- |
| Streams | Retry, and then send at full speed, which overloads the cluster | Accepted, but not acknowledged | Backlog ÷ full speed |
| Checkouts of 500 events | Fail, and are not repeated | The same | The same |
| Kafka source | The producer continues | Produced, but not visible | Backlog ÷ (full speed − rate), since queries also wait for new messages |

These choices followed failed runs, and each makes the check easier to pass:

| Choice | Reason |
| --- | --- |
| Full speed is 90% of the capacity | Identical runs measured 60,000 to 68,000 events/s. For Kafka, an error of a tenth prolongs the catch-up by half. |
| A killed partition is out until a majority has replayed its WAL, and a broker until it has started | The replay took up to 4 s on one CPU. Restart time is a separate issue (R34). |
| `retention_ms` is 5,000, and `min_epoch_interval_ms` 100 | Retained versions slowed an update fivefold within 15 s, and small epochs cost more for each event. |
| 100,000 edges are updated in turn | With 20,000 random ones, the large epochs of saturation merged updates, and kept about a quarter of the versions for each event. That overstated the capacity. |

## Results

All runs shared the machine with a load average of 80 to 280. A separate loop of tree lookups took 760 to 1,330 ns each as that changed, so **a run on an idle machine is still owed.**

**The whole matrix** ran on `987bdbc1` and `664c17c3`, with 20,000 random edges, a retention of 2 s, and a kill of two sequencers instead of all three.
Each cell has the seconds until the fresh 30 s began, for outages of 1, 7, 20 and 70 s. Bold ones failed, and "–" found no fresh 30 s.
The runs with * had the stricter limit of 100% of the capacity.

| Fault | Streams | Checkouts | Kafka source |
| --- | --- | --- | --- |
| Pause of sequencers | 0.2, 0.2, 0.2, 0.2 | **–**, **–**, 0.5, 0.1 | 2.1, 8.3, 39, 95 * |
| Kill of sequencers | 0.3, 0.4, 0.5, 0.7 | 0.5, 0.7, 0.8, 0.7 | 2.7, 12, 33, 72 * |
| Pause of a partition | 0.1, 7.7, 18, **61** | 0.1, 5.5, 15, **49** * | 1.1, 21, **–**, 149 * |
| Kill of a partition | 2.9, 7.8, 17, 56 | 0.8, 5.1, 16, 45 | 7.7, 8.4, **–**, 162 * |
| Partition cut off | 0.3, 8.0, 20, **–** | 0.8, **10**, 17, **57** | 0.3, **–**, **–**, **–** * |
| Pause of the broker | | | 0.0, 6.4, 29, 89 * |
| Kill of the broker | | | 20, 44, **–**, 84 * |

In the failures whose timelines were read, the cluster had all of its CPU. Most were catch-ups that ended up to 20 s late, because of the overstated capacity. The checkouts after a pause of the sequencers failed while the lookups were 18% slower than during the measurement.
Three Kafka runs became stale again about 20 s after they had caught up, for up to 14 s and without a line in the logs. That is not explained.

**With the present workload,** these 13 of the 68 outages ran on `664c17c3`, chosen mostly from those that had failed. All passed, and would have at 100% of the capacity too.

| Load and fault | Outage, s | Fresh after, s | Limit, s | Release 0.3.0 |
| --- | --- | --- | --- | --- |
| Streams, pause of a partition | 70 | 47 | 60 | Fails after an outage of 20 s, as in CRASH-92 |
| Streams, partition cut off | 70 | 46 | 60 | |
| Streams, kill of sequencers | 7, 20 | 0.4, 0.4 | 5 | |
| Checkouts, pause of a partition | 70 | 46 | 54 | |
| Checkouts, pause of sequencers | 1, 7 | 0.7, 0.6 | 5 | |
| Checkouts, kill of sequencers | 70 | 0.9 | 5 | Passes |
| Kafka, pause of a partition | 7, 20 | 14, 39 | 34, 76 | |
| Kafka, partition cut off | 20 | 50 | 83 | |
| Kafka, pause of sequencers | 7 | 7.6 | 33 | Fails, as in CRASH-85 |
| Kafka, kill of sequencers | 20 | 31 | 80 | |

The check does not detect [CRASH-84](../bugs/CRASH-84-checkouts-refused-after-a-clock-gap.md), probably because it kills processes and reboots no machine. That bug's own tests cover it.
