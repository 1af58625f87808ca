# PROMISE-380: workers polled under their own load, and checkouts were slower than in 0.3.0

**Found by** a [comparison with 0.3.0](../design/limits-after-speed-changes.md), which did not find the cause.

**Method.** Four builds ran in turn, four times each, on an idle virtual machine with 32 cores: 6,000 checkouts/s beside 250,000 events/s for 30 s at scale 0.1, unchecked, with `perf` sampling the servers for 12 s of it. At most 0.13 cores were withheld.

| Build | p50, ms | p99, ms | Server cores |
| --- | --- | --- | --- |
| 0.3.0 | 6.1, 5.3, 5.1, 4.5 | 33, 26, 23, 20 | 21.3, 20.3, 20.2, 19.6 |
| `625fee8b`, before the speed changes | 5.1, 5.1, 4.9, 5.8 | 23, 22, 22, 28 | 20.1, 19.8, 19.6, 20.4 |
| `e3109efb`, before the background aggregates | 7.7, 5.4, 8.2, 6.3 | 52, 28, 46, 34 | 23.9, 21.3, 24.3, 22.8 |
| `6ba5c5ec` | 7.1, 6.8, 6.6, 6.1 | 43, 48, 57, 32 | 22.9, 22.7, 21.8, 21.6 |

The p99 of every build rises during the run, that of 0.3.0 from 15 to 25 ms, so the drift is not new.

**Cause.** The workers of the last two builds took 1.5 to 5 more cores, and the profiles put that difference into `epoll_pwait2` with a zero timeout: about 10% of all samples. Apart from the polling loop and the latch's renamed spin, no function of the product gained more than about 0.1%.
The [policy](../design/late-wake-ups.md) took late wake-ups for a busy hypervisor, but a host at two thirds of its capacity has them too. It then also checked the workers every millisecond.

**Fix.** Polling, and the frequent checks for late wake-ups, also need 2% of the CPU time withheld according to `/proc/stat`, and end below 1%.
Removing the polling was the alternative. It stays, since it halved the p99 with 9% withheld, in the only such measurement.

**Result.** One [later comparison](../design/figures-0.3.1.md) had the p99 of 0.3.0 again, and another, on a busier hypervisor, a higher one. An earlier run with polling switched off for 3 s at a time did not restore the p99, so there may be a second cause.

**Cost.** A hypervisor that reports no stolen time gets no polling, and neither does the model of late wake-ups.

**Test.** `LongPollPolicyTest.WakeUpsThatOnlyTheOwnLoadDelaysStartNoPolling`.
