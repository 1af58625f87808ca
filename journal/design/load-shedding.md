# Load shedding

## Problem

At twice the checkout capacity, a fifth of the capacity was answered within 50 ms of a timeout of 200 ms. The target is 90%.

[Admission](query-admission.md) bounded only the wait for a slot, at an eighth of the timeout. Behind that queue at least 256 statements ran on each worker, which is 16 checkouts, and they waited in sockets and in the storage servers.
Closed loops on six workers showed the limit: 24 checkouts in flight gave 84 to 95% of the throughput of 48, and 96 gave no more than 48 at twice the latency. So 4 to 8 per worker suffice.

## Design

By Little's law, the mean latency is the number of unfinished statements over the throughput, wherever they wait. `LoadShedder` refuses a request while that quotient exceeds a tenth of its timeout.
It needs no signal from storage and no change of a message, and the refusal is decided before the JSON is parsed.

The same rule would strangle a cluster on a slow network, as two earlier controllers did. So it has four guards:

| Guard | Rule |
| --- | --- |
| It never causes the first failure | It starts after three consecutive windows of 100 ms whose mean latency exceeds an eighth of the timeout, and in which 1 request in 64 was refused or timed out. Timeouts count only if most statements are slow. The last window must have two failures. |
| It ignores pauses | A window with a [gap between answers](../bugs/PROMISE-454-shedding-under-a-cpu-quota.md), as under a CPU quota, neither starts nor keeps the limit, unless an eighth of the statements time out. |
| It keeps the throughput | The limit falls by 40% per window, and rises by 20% while the throughput is below 80% of that at its start. In its first 500 ms it also falls while most statements time out. It is never below 96 statements. Six more rises than falls lift it, and such a trial is repeated after 0, 1, 3, ... 31 s. |
| It ends with the overload | It also rises if under an eighth of the requests are refused, or fewer than find the worker almost idle. A [probe](../bugs/CRASH-300-shedding-outlasts-a-fault.md) lifts it if the servers are not saturated. |

## Choice of the target

Six servers with one worker each and the driver on 8 CPUs of a shared machine, scale 0.02, 10,000 events/s, runs of 3 s on one cluster with a temporary switch. Closed loops answered 2,700 to 3,400 checkouts/s; 5,350/s were offered.

| Mean latency that the limit keeps | Answered per second | Of those, within 50 ms |
| --- | --- | --- |
| No limit | 3,047 | 1,407 |
| An eighth of the timeout | 3,843; 3,163 | 3,645; 2,882 |
| A twelfth | 3,417; 2,723; 2,207 | 3,254; 2,660; 2,130 |
| A sixteenth | 2,528; 2,761 | 2,330; 2,665 |

The host's noise is about 20%. Beside 40,000 events/s, which take almost half of those CPUs, the tail is longer, and the answers within 50 ms were 294/s without the limit, and 888, 1,032 and 1,209 at an eighth, a tenth and a twelfth. A tenth was chosen between the two.

## Before and after

Separate clusters, alternately, on the same 8 CPUs of a shared machine, beside 20,000 events/s. The capacity is that of 64 checkouts in flight, and twice that was offered for 6 s. No checked answer was wrong.
"After" also has the other changes of that day.

| | Capacity | Answered per second | Within 50 ms | Share of the capacity |
| --- | --- | --- | --- | --- |
| `625fee8b` | 1,599; 1,470; 2,955 | 1,943; 1,502; 3,238 | 586; 310; 1,146 | 37%; 21%; 39% |
| After, without the floor below; beside the first two runs | 761; 852 | 961; 986 | 890; 858 | 117%; 101% |
| After; around the third run | 2,284; 2,260 | 2,182; 1,637 | 1,851; 1,344 | 81%; 59% |

**The target of 90% is not shown.** The second row's share is misleading: its closed loop was itself shed, and the row reaches only 56 to 58% of the old capacity. The last row reaches 45 to 63% of it.
How much of the lower capacity is due to the limit is unresolved. With a timeout of 5 s, which sheds nothing, the new build answered 1,422 and 2,177 per second, and the old one 1,954 and 1,532. Its workers took a fifth to two fifths more CPU time there.
This needs an idle machine.

## Single queries

The production profile on the same servers, with 60,500 queries/s offered; a closed loop answered 30,300. Runs of 2 s on one cluster.

| | Answered per second | Of those, within 50 ms | Timeouts |
| --- | --- | --- | --- |
| No limit | 39,302; 42,210 | 5,346; 13,679 | 1,637; 1,702 |
| The limit | 32,720; 29,490 | 28,994; 26,440 | 1; 0 |

**The limit costs a fifth to a quarter of the answers there.** Without it, the driver's connections are all busy, so it pipelines, and each system call carries several requests. A prompt refusal frees its connection, so each request gets its own calls.
That explanation is an inference from the workers' CPU time per answer. In one run with 104,000 offered, the driver itself fell up to 97 ms behind, and only 15,000 to 32,000 were answered; that run had no variant without the limit.

| Later change | Gain alone |
| --- | --- |
| Requests that wait for the view or for a witness are counted. On a busy worker a third of the statements started from that wait, because an epoch had closed during the iteration. | Weak: more answers within 50 ms in four of six pairs, and a lower p99 in five |
| A window is slow from an eighth of the timeout instead of a sixth | A gateway that refused a quarter of its requests had taken 1.3 s to start, and the one in `AdmittedPlainRequestsAreAnsweredEarly` never did. No difference in steady state. |
| The floor of 96 statements, with 80% instead of 70% in the guard. On a slow host the limit had fallen to three checkouts per worker, and the lower throughput lowered it further. | At 3,100 checkouts/s offered: 1,677 and 1,661 answered before, and 1,860 between those runs with it; within 50 ms 1,556 and 1,476, and 1,715. The figures above predate it. |
| A connection caches its token's authorization until the token file is reloaded. Each request, also a refused one, had computed two digests. | 2.1% to 0.2% of the overloaded workers' samples |

## Below the capacity

With each thread stalled for 10% of the time, 5 to 50 ms at once, the failures in 4 s without and with the limit were 0 and 0 at 1,200 checkouts/s, 7 and 0 at 1,700, and 265 and 117 at 2,200.
On two servers that other processes starved to under half a core each, the limit answered 32% fewer to 25% more checkouts, and 1.3 to 13 times as many within 50 ms.

## What failed

- **Starting only when an eighth of the requests is refused.** The driver prefers gateways with few requests in flight, so those that shed attracted the load. The others refused little, never started, and kept the storage servers' queues long.
- **Relaxing from the window's highest count.** Arrivals come in clumps, so each dip of the machine doubled the limit.
- **Queueing the rest of a request whose start takes over 1 ms,** instead of continuing it in a background task, where the count misses it. No gain above the noise.
- **Relaxing below 88% of the throughput instead of 70%.** Better in two runs of single queries, and worse in two of three on a starved host. Unresolved.
- Rejected on paper: a base latency from the lowest recent one, as in TCP Vegas. One gateway's probe hardly drains queues that all share, so the base would creep upward.

## What remains

- The first 0.3 to 0.6 s of an overload are answered as late as before.
- Requests with `events`, `min_epoch` or `min_positions` are exempt. They start an epoch after their admission, and a bound on the present count would make them [oscillate](carried-checkouts.md). This was not measured.
- A closed loop that repeats a refused request at once spends the servers' time on refusals. On a starved host, 64 such clients got 450 to 660 answers/s, against 590 to 1,120 with a timeout of 5 s, which sheds nothing.
- Only statements of the cheap class are counted.
- The rule for timeouts without refusals, which is the case of FULL-7, is tested on a queueing model only.
