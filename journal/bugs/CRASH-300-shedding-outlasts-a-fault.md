# CRASH-300: load shedding outlasted the fault that started it

**Found by** a model tester of the gateways. [Load shedding](../design/load-shedding.md) caused it; 0.3.0 does not have it.

**Symptom.** With storage 30 ms away and a timeout of 200 ms, or with requests in bursts, a pause of 1 s left 85% of 1,500 checkouts/s refused indefinitely. The servers were idle and the status healthy.

**Cause.** The limit was kept as long as the throughput exceeded 80% of that at its start, which was the fault's, near 0. The network's latency made each window slow, and the limit itself caused the refusals that justified it.

**Fix.** No stored reference decides alone. A probe doubles the limit for up to three windows: every 5 s, and after 1 s if the throughput has risen by a quarter. The limit stays only if the latency rises by a quarter while the throughput gains at most half, or if statements time out.
In the tester's run with bursts, the refusals ended within 4 s of the pause. In the run with 30 ms they ended 5 to 9 s after it, on a shared machine that had been shedding before the pause.

**What failed**, on the unit test's queueing model with 30 seeds:

| Option | Result |
| --- | --- |
| Three windows every 2 s, judged by throughput | 84% of the capacity was answered early, instead of 90% |
| Judged by throughput and refusals | 7 seeds stayed limited: a load slightly above the limit gains less than half |
| Judged by latency alone | With timeouts the latency cannot rise, so a real overload lifted the limit again and again |
| Probing while the limit still falls | The falling latency hid the probe's effect |

**Cost.** In a real overload, one window of 100 ms in 5 s has twice the latency. The chosen rule fails the new test with 1 of the 30 seeds, and the old one with all.
Two older tests of the model depend on their seed, before and after: timeouts alone reach the 90% with 16 of 30 seeds, and bursts start no shedding with 7. [CRASH-496](CRASH-496-shedding-depends-on-chance.md) has the causes and the fix.

**Test.** `SeededLoadShedderTest.LimitEndsWithTheFaultThatActivatedIt`. It may also explain [CRASH-283](CRASH-283-lower-query-capacity.md), where the median latency was a tenth of the timeout; that was not run again.

**Check by a second model tester.** No run on real processes stayed limited; each ran once, on a shared machine.

| Load and pause of the storage nodes | Refusals after the pause |
| --- | --- |
| 30 ms away, 1,500 checkouts/s | 85% for at least 5 s; none after 9 s |
| 30 ms away, 400 a second | For 2 s |
| Bursts every 50 ms, 400 a second | For under 1 s |
| Those bursts at 1,500 a second, four pauses in 8 s | For 3 s |
| 6 ms away, timeout of 50 ms | For 2 s, and in two later sampled seconds |

On the queueing model, 3,680 faults with different bursts, distances, capacities and rates left the limit active 1,967 times. After 20 s one run still refused over 1%: 200 requests/s in bursts every 50 ms, at a capacity of 1,000. That is not fixed.

**An attempt to reproduce that on real processes failed, so it has no expected failure.** One gateway and one storage node got 8 to 12 requests of 16 queries every 50 ms, with a timeout of 200 ms. A burst took 6 to 43 ms. Each run lasted 18 s.

| Fault | Runs | Result |
| --- | --- | --- |
| Ten times the queries for 3 s | 4 | Shedding refused 58 to 161 requests a second, and none from the first second after the fault. |
| A pause of the storage node for 1 or 3 s | 18 | At most 19 refusals, all within 2 s of its end. |
| Pauses of 48 in every 50 ms, for 3 s | 12 | No refusal, so shedding did not start. |
