# The benchmark's checkout profile, and its baseline

The other profiles ask one question about 20 minutes of data. A scorer needs about 25 features over up to a month, and the slowest holds
the reply. `--profile checkout` sends 16 queries with 27 features in one request.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| `PAID` has a TTL, so an upsert needs `at` | Changes use `if_exists`. A server without it cannot run the profile. | Repeating `at`: the generator runs ahead of the clock, and stores one byte for each payment |
| A change or delete of an expired payment is a no-op | The stream leaves the oldest 6 hours of the load (0.8%) alone. They expire, 37 per second at scale 1. No-ops begin 3 hours after the load. | Tracking times, for the same reason |
| Whose payments are settled | The merchant is drawn first, as in the production profile; then half of its changes settle a recent payment | Uniform settlements: the two busy merchants would need all other changes to keep 20,000 and 10,000 events/s |
| "The last 5 s" | The last 375,000 new payments: 5 s at 250,000 events/s, and longer below | |
| Old pending payments | The 15% of the load whose status is `pending` have a null `declined` | |
| The oracle's monthly features | One plain scan of the merchant for each sampled checkout, on up to 16 threads | Running aggregates, which could repeat the mistakes of the server's |
| Floats | Equal within 1e-14 of the expected value, which comes from integer sums. Types and all other values are identical. | 1e-9 would miss an amount that is wrong by 1 among 5 million (8e-12) |
| Sampling | About 60 checkouts/s, and at least one in 450. If one fails, its answered queries are checked and another is sampled. | 2%: nine times the oracle's work at 30,000/s |

Expiry no longer balances the 7,500 new `SENT` edges per second, so the graph of scale 1 grows by 0.4% a minute. Random deletes replace the loaded payments with a
time constant of 1,270 s × scale at the peak rate, so a small graph needs a lower event rate to keep its month.

A wrong guess: the trending merchant got 10,433 events/s, and its ordinary share was blamed. The cause was that settlements for any merchant also drew its recent payments.

## Baseline

The server of `f4c74ee9` with the driver of `9dcae84e`, on an otherwise idle 32-core AMD EPYC virtual machine with 126 GiB: scale 1 (loaded in 186 s), 60 partitions × 3 replicas,
250,000 events/s, 60 s after 5 s of warm-up. The runs shared one load, and the cluster was restarted before each. They are shorter than three retention periods.

```sh
scripts/bench --keep DIR --profile checkout --scale 1 --seconds 60 --query-rate 50 --driver-args='--warmup-seconds 5'
```

| Offered checkouts/s, in the order of the runs | 50 | 200 | 50 | Target: 30,000 |
| --- | --- | --- | --- | --- |
| Answered per second | 39.5 | 147.5 | 39.1 | |
| p50, ms | 13.1 | 14.8 | 15.6 | |
| p99, ms | 200 (timeout) | 200 (timeout) | 200 (timeout) | 20 |
| `late_ratio` | 0.383 | 0.408 | 0.390 | 0.0005 |
| Failed | 21.4% | 25.1% | 22.5% | 0.01% |
| The largest merchant's checkouts that were answered | 0 of 134 | 0 of 612 | 0 of 153 | |
| Timeouts of `merchant_settled`; `merchant_small_declines`; all others | 645; 414; 0 | 2,969; 2,028; 3 | 681; 487; 0 | |
| CPU per answered checkout, ms | 59 | 53 | 128 | 0.5 |
| Server cores | 14.3 | 19.6 | 16.0 | 24 |
| Edges; sub-requests per checkout | 258,000; 26 | 255,000; 26 | 261,000; 26 | |
| Staleness p99, ms | 211 | 201 | 229 | |
| Checked; wrong answers | 47,711; 0 | 83,123; 0 | 47,801; 0 | |

Two queries time out on large merchants even at 50 checkouts/s, with half of the machine idle. The timeout cuts their work off, so complete answers would cost more CPU.
The events alone took 11 to 12 cores, so at 50/s an error of one core in that estimate is 25 ms per checkout. The p99 ratio of the largest merchant is 1.0 only because both p99 are the timeout.

**Three runs of each rate were planned, and three of the six finished.** A restart, the run and the check took 135, 200 and 246 s, and then exceeded their limit of 300 s.
The phases were not timed separately. A later run with one partition of that size (2 million edges, two CPUs of a busy machine) showed the replay of the WAL as a cause:
the checkpoint of 132 MB loaded in 0.8 s, but a restart took 4.6 s of CPU with 44 MB of WAL and 7.4 s with 80 MB. That is 80 ns per byte, nearly all in the ordinary apply path.
A checkpoint starts only when the WAL below the horizon reaches 75% of the graph, and `checkpoint_max_wal_bytes` assumes a core for each replica; that machine had 32 for 180.
The thresholds are unchanged: earlier checkpoints of the whole graph would cost the running cluster more than they save, and were not measured.

## Each query alone

The same server at scale 0.25 (largest merchant: 1.25 million edges), one storage server with 15 partitions, beside 62,500 events/s; `--template NAME` in a closed loop for 20 s.
**These are single runs on four CPUs of a busy machine.** CPU is that of the storage server, less the 1.3 cores of the events alone. That term varies by about 0.2 cores,
which is up to 50 µs for the cheap queries. Edges are those of `epochgraph_query_edges_total`.

| Query | CPU, µs | Edges read |
| --- | --- | --- |
| `merchant_settled` | 23,000 | 25,584 |
| `merchant_small_declines` | 10,500 | 38,111 |
| `ring_merchants` | 380 | 290 |
| `merchant_monthly_cards` | 165 | 54,600 |
| `mule_chain` | 135 | 95 |
| `card_spending` | 115 | 199 |
| `risky_neighbours` | 90 | 85 |
| `linked_accounts` | 80 | 91 |
| `device_velocity` | 55 | 21 |
| `owner_outflow` | 45 | 3 |
| `merchant_distinct_cards` | under 50 | 5,033 |
| `merchant_velocity` | under 50 | 442 |
| `shared_flagged_device` | under 50 | 35 |
| `merchant_card_testing` | under 50 | 17 |
| `card_history` | under 50 | 10 |
| `pair_history` | under 50 | 2 |

Without the first two, the sum is still about 1.1 ms, including 14 HTTP requests. Aggregates on hubs alone are unlikely to reach 500 µs.

## The driver and the oracle at the target rate

Measured on the same busy machine against a TLS server with a constant reply, at scale 1, 30,000 checkouts/s and 250,000 events/s.

| Step | Result |
| --- | --- |
| Driver, 15 s, on two CPUs apart from that server | 1.5 cores; send delay p99 1.1 ms |
| Driver, 180 s, sharing four CPUs with that server | 1.05 cores; 29,991/s; send delay p99 113 ms |
| Oracle, for the 12,040 samples of those 180 s, on four CPUs | 164 s; 444 CPU seconds; 4.5 GB |
