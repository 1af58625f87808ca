# Polling while wake-ups are late

## Problem

With 2.8 of 32 cores withheld, the production p99 was six times the quiet one. A probe showed why: a thread that spun lost 0.1% of its time, and one that slept for 0.5 ms at a time lost 12 to 20%, up to 6.7 ms at once.
Polling for 5 ms took the p99 from 33 to 17 ms there. But it costs a CPU per worker, and [on throttled 4-core hosts](time-table-0.3.0.md) it gained nothing for 0.65 cores. The limit is the quiet host's p99.

## Design

The [standby threads](loop-takeover.md) sleep for 1 ms at a time, so they measure the wake-up delay even while the workers poll. Every 250 ms `io/long_poll_policy.h` decides:

| Question | Rule | Why |
| --- | --- | --- |
| Which workers | Those with 100 or more queries and reads a second | Pings and epochs must not make an idle cluster spin. |
| Is it needed | From 4% of wake-ups over 0.5 ms late, until fewer than 2% are | The quiet host had 0.5 to 2.5%. With thresholds of 2 and 0.7% it polled for most of the time, and gained nothing. |
| Is the hypervisor the cause | From 2% of the CPU time withheld, until less than 1% is | A host's own load also delays wake-ups ([PROMISE-380](../bugs/PROMISE-380-polling-under-the-own-load.md)). The measurements below predate this rule. |
| Are CPUs spare | Half a CPU and an eighth of the CPUs stay idle, and the cgroup and its ancestors stay below three quarters of their quotas | Polling then takes nothing from other threads. |
| Does it protect | The hypervisor takes less than 4% of the polling time | A host that limits the machine's CPU time stops spinning threads too. |
| After a refusal | Retry after 0.5 s, doubling to 32 s, with jitter | The servers of a host see the same idle CPUs. |

**Wrong guess:** that any time which a polling thread loses shows harm. On 8 CPUs with one or two idle, pollers lost about 20% to other threads, and polling still took the p99 from 21 to 6.2 ms, in one run.
Woken threads there waited on a busy CPU while others were idle, so 7% of the wake-ups were late without any stolen time. A gap in a poll now counts only if the thread had no context switch in it.

**Second wrong guess:** that half an idle CPU is enough. At 20,000 queries/s on 16 CPUs, the balancer activated all three workers of several servers, all polled, and the kernel still left one CPU idle. The quiet p99 rose from 9 to 13 ms to 18 to 22.
Hence the eighth, a new check whenever more workers are loaded, and a balancer that counts 90% of a polling worker's CPU time, because its batches are smaller. With these three together the p99 was 12, 12 and 18 ms, against 20, 12 and 5.6 with neither polling nor takeovers.

## The model

The hypervisor cannot be told to withhold cores. `bench/faults/late_wake_up.cc` is a library for `LD_PRELOAD` that delays a share of a server's returns from sleeps. The runs use 10%, by 1.5 ms on average, which gives a thread that sleeps for 0.5 ms about the probe's loss.

It models what the probe saw: sleepers are late and spinners are not. **So it favours polling by construction**, and shows that the policy finds and uses that gain, not how large the gain is on a real host.
It lacks delays that last or that several threads of one virtual CPU share, late interrupts and disk completions, waits for mutexes, slower caches, and a hypervisor's quota.

## Measurements

The production profile on a shared machine, with a temporary switch between runs. [The other page](loop-takeover.md#measurements) has each change alone: with the model, polling alone took the p99 from 9.6 to 2.0 ms, against 2.7 ms quiet, in one run.
Both changes, with the model, on 8 CPUs: four servers, 5,000 queries/s and 5,000 events/s, three runs of 2 s, and at most 0.02 stolen cores:

| | p50, ms | p99, ms | Server cores |
| --- | --- | --- | --- |
| Before | 1.9, 1.9, 1.7 | 10.2, 10.8, 9.3 | 3.0, 2.7, 3.2 |
| After | 0.36, 0.74, 0.46 | 3.6, 9.6, 4.2 | 4.5, 4.4, 4.5 |

These runs had the first rule. Polling left only about one CPU idle, so the present rule would poll less there. Beside a spinning process on each CPU, no sampled interval polled.

### Really withheld cores

One run on 16 CPUs, at 15,000 queries/s, met 1.3 to 12 stolen cores of the machine's 32, with the other CPUs saturated. It had the variant with rarer checks on a quiet host. **It shows no gain**, and the p99 follows the stolen time:

| Without injection | p99, ms | Stolen cores |
| --- | --- | --- |
| Neither | 201, 201, 19 | 12.2, 6.1, 1.3 |
| Both | 19, 201, 57 | 7.1, 6.0, 3.2 |

So the target of twice the quiet p99 is met only in the model. Whether the policy polled in that run was not examined.

## Not measured

- The gain with two to four withheld cores on an otherwise idle machine, which is the target's case.
- The rules for quotas and for a throttling hypervisor, which have only unit tests.
- Peak load on 32 cores.

Main loops and thread pools still sleep, so late wake-ups raise the staleness as before: its p99 went from about 20 to 32 ms with the model.
