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

Full speed is the measured capacity. The settings are the defaults, and the warm-up lasts 70 s, which exceeds `retention_ms`.

## Review of the relaxations

The check's author relaxed it after failed runs. A second model compared each change with the requirement: "within 5 s after each fault, plus the time that its backlog needs at full speed", at 70% of the capacity.

| Relaxation | The author's reason | Verdict |
| --- | --- | --- |
| Full speed is 90% of the capacity | Identical runs measured 60,000 to 68,000 events/s. | **Undone.** It lengthened the time for Kafka's backlog by half. Noise calls for an idle machine. |
| A killed partition is out until it has replayed its WAL | The replay took up to 4 s. | **Undone.** The fault ends when the nodes are started, and the replay is the product's work. This hid [CRASH-497](../bugs/CRASH-497-replay-outlasts-a-kill.md). |
| A killed broker is out until it has started | | Kept: that time is not the product's. |
| `min_epoch_interval_ms` is 100 | Small epochs cost more for each event. | **Undone.** The six outages that ran with the default passed. |
| `retention_ms` is 5,000 | Retained versions slowed an update fivefold within 15 s. | **Undone.** The check was wrong to measure the capacity before it was steady, but a longer warm-up repairs that. This hid [CRASH-498](../bugs/CRASH-498-checkpoints-delay-a-catch-up.md) and most of CRASH-497. |
| 100,000 edges are updated in turn | With 20,000 random ones, saturation merged updates and kept about a quarter of the versions for each event. | Kept, on the author's measurement: the load was not 70% of the capacity for equal work. |
| Kafka's backlog shrinks at full speed less the rate | Bounded queries also wait for new messages. | Kept: no source can be fresh sooner. |

The check also missed [CRASH-84](../bugs/CRASH-84-checkouts-refused-after-a-clock-gap.md), because a killed sequencer keeps its clock record. The new fault `reboot-sequencers` removes it.
After 70 s, 0.3.0 then refuses checkouts with `INVALID_REQUEST`, and `a5c72eb0` is fresh in 0.5 s.

## Results after the review

These ran on `a5c72eb0`, at a load average of 40 to 80. **The whole matrix has not run with these limits.** Each cell has the seconds until the reads were fresh, or until the last failed one, and the limit. Bold ones failed.

| Load and fault | Outage, s | Default settings | `retention_ms` 5,000 |
| --- | --- | --- | --- |
| Kafka, pause of a partition | 1 | 0.1 of 8.3 | 0.1 in four runs * |
| | 7 | | 13 of 22 |
| | 20 | **about 62 of 52** in three runs; **82**; **over 84** | 21 of 52 |
| Checkouts, pause of a partition | 7 | **29 of 9.9** | 7.3 of 9.7 |
| | 20 | 18.9 of 19.0; **about 22 of 19** | 17 of 19 |
| Streams, pause of a partition | 7, 20 | –, 16 of 19 | 7.9 of 10, 15 of 19 |
| Streams, kill of a partition | 1 | **over 38 of 5.9** | 5.7 of 6.0 * |
| | 7 | **24 of 11** | **14 of 10** * |
| | 20 | | 14 of 19 * |
| Kafka, kill of a partition | 1, 7, 20 | | 5.5 of 8.1, 11 of 22, 17 of 52 * |
| Checkouts, reboot of sequencers | 7, 70 | | 0.6 and 0.5 of 5 * |

The runs with * also had `min_epoch_interval_ms` 100. With default settings, one of five controls with an outage of 0 s failed too (CRASH-498).

## Results with the relaxations

**On an idle machine,** with `a5c72eb0` and `TEST_JOBS=17`, 67 of the 68 outages passed. `kafka.pause-partition` failed after an outage of 1 s: it was fresh after 12.6 s, against a limit of 10.8 s ([CRASH-495](../bugs/CRASH-495-slow-catch-up-after-a-short-pause.md)).

The earlier runs below shared the machine with a load average of 80 to 280. A separate loop of tree lookups took 760 to 1,330 ns each as that changed.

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
Three Kafka runs became stale again about 20 s after they had caught up, for up to 14 s and without a line in the logs. A round of checkpoints can have that effect (CRASH-498), but those runs did not record any.

**With 100,000 edges,** these 13 of the 68 outages ran on `664c17c3`, chosen mostly from those that had failed. All passed, and would have at 100% of the capacity too.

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
