# Load shedding

## Problem

At twice the checkout capacity, a fifth of the capacity was answered within 50 ms of a timeout of 200 ms. The target is 90%.

[Admission](query-admission.md) bounded only the wait for a slot, at an eighth of the timeout. Behind that queue at least 256 statements ran on each worker, which is 16 checkouts, and they waited in sockets and in the storage servers.
Closed loops on six workers showed the limit: 24 checkouts in flight gave 84 to 95% of the throughput of 48, and 96 gave no more than 48 at twice the latency. So 4 to 8 per worker suffice.

## Design

By Little's law, the mean latency is the number of unfinished statements over the throughput, wherever they wait. `LoadShedder` refuses a request while that quotient exceeds a tenth of its timeout.
It needs no signal from storage and no change of a message, and the refusal is decided before the JSON is parsed.

The same rule would strangle a cluster on a slow network, as two earlier controllers did. So it has three guards:

| Guard | Rule |
| --- | --- |
| It never causes the first failure | It starts after three consecutive windows of 100 ms whose mean latency exceeds a sixth of the timeout, and in which 1 request in 64 was refused or timed out. Timeouts count only if most statements are slow. |
| It keeps the throughput | The limit falls by 40% per window, and rises by 20% while the throughput is below 70% of that at its start. Six more rises than falls lift it, and such a trial is repeated after 0, 1, 3, ... 31 s. |
| It ends with the overload | It also rises if under an eighth of the requests are refused, or fewer than find the worker almost idle. |

## Choice of the target

Six servers with one worker each and the driver on 8 CPUs of a shared machine, scale 0.02, 10,000 events/s, runs of 3 s on one cluster with a temporary switch. Closed loops answered 2,700 to 3,400 checkouts/s; 5,350/s were offered.

| Mean latency that the limit keeps | Answered per second | Of those, within 50 ms |
| --- | --- | --- |
| No limit | 3,047 | 1,407 |
| An eighth of the timeout | 3,843; 3,163 | 3,645; 2,882 |
| A twelfth | 3,417; 2,723; 2,207 | 3,254; 2,660; 2,130 |
| A sixteenth | 2,528; 2,761 | 2,330; 2,665 |

The host's noise is about 20%. Beside 40,000 events/s, which take almost half of those CPUs, the tail is longer, and the answers within 50 ms were 294/s without the limit, and 888, 1,032 and 1,209 at an eighth, a tenth and a twelfth. A tenth was chosen between the two.

## What failed

- **Starting only when an eighth of the requests is refused.** The driver prefers gateways with few requests in flight, so those that shed attracted the load. The others refused little, never started, and kept the storage servers' queues long.
- **Relaxing from the window's highest count.** Arrivals come in clumps, so each dip of the machine doubled the limit.
- **Queueing the rest of a request whose start takes over 1 ms,** instead of continuing it in a background task, where the count misses it. No gain above the noise.
- Rejected on paper: a base latency from the lowest recent one, as in TCP Vegas. One gateway's probe hardly drains queues that all share, so the base would creep upward.

## What remains

- The first 0.3 to 0.6 s of an overload are answered as late as before.
- Requests with `events`, `min_epoch` or `min_positions` are exempt. They start an epoch after their admission, and a bound on the present count would make them [oscillate](carried-checkouts.md). This was not measured.
- Only statements of the cheap class are counted.
- The rule for timeouts without refusals, which is the case of FULL-7, is tested on a queueing model only.
