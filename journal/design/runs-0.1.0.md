# Benchmark runs of version 0.1.0

These figures and their targets are those of 0.1.0 (`8fb956f`) and the commits before it. That version pinned its threads,
and servers on one host exchanged reads through shared memory. Neither mechanism exists any more, so no figure here
describes a later version. [performance.md](../../docs/performance.md) has the current ones.

## One machine

All runs used 32-core AMD EPYC virtual machines with 126 GiB and the driver on the same machine (round trip 0.02 ms).
Unless a row says otherwise: commit `4e7295a`, scale 1 (120 million edges), 60 partitions × 3 replicas, 8 gateways,
40,000 queries/s and 250,000 events/s. *180* means one storage process per replica, and *packed* means 18 processes.

### Targets

| Figure | Target | Measured | Met | Run |
| --- | --- | --- | --- | --- |
| Wrong answers | 0 | 0 of 1,813,995 checked | yes | A, B, E to I |
| Query p99; p99.9, 180 | 10; 50 ms | 2.0; 3.7 ms (A). 61, 5.8 and 6.4; 193, 10 and 12 ms (B) | except in one run of B | A, B |
| Query p99, packed | 3 ms | 0.67 ms (G). 1.6, 1.1, 1.1 ms (C) | yes | C, G |
| Failed or stale queries | 0.01% | 0 of 72 million (A, G). 0.02%, 0, 0 (B) | except in one run of B | A, B, G |
| Staleness p99 | 100 ms | 61 ms (A); 21 ms (G). 393, 150, 137 ms (B) | in the 15-minute runs; **not** in B | A, B, G |
| Payment to score, p99, packed | 50 ms | 20 ms (G). 28, 28, 38 ms (C) | yes | C, G |
| Query capacity, packed | 200,000/s | 400,000/s at p99 9.0 ms (J). 200,000/s at p99 2.4, 2.7, 2.1 ms, but not 300,000/s (C) | yes | C, J |
| Ingestion capacity, packed | 1,000,000/s | 1,000,000/s at query p99 0.9 ms, and 1.9 ms beside 200,000 queries/s; staleness p99 166 and 150 ms (H). 981,000, 1,000,000 and 998,000/s, with staleness p99 745, 225, 244 ms (D) | except in one run of D | D, H |
| Hub updates | 200,000/s, lag under 200 ms | 200,000/s, acknowledgement p99 78 ms, query p99 3.7 ms | yes | E |
| Busiest partition's records over the median | 1.3 | 1.10 with that hub; 1.30 at regular peak | yes | A, E |
| Bytes per edge as the load ends | 48 | 44.4 packed; 46.3 on 180 | yes | A, G |
| Bytes per edge at peak | 72 | 51 packed; 53 on 180 | yes | A, G |
| Memory growth, minute 5 to 15 | 5% | 0.6% packed; 1.0% on 180 | yes | A, G |
| Against the fastest peer: mix; each template | 5×; 2× | 6.2×, 6.9×, 6.0×; 4.9×, 5.1×, 3.5× | yes | Peers |
| Import | 2 million edges/s | see [below](#import) | yes | |

| Run | Repeats | Options after `scripts/bench --scale 1 --partitions 60` |
| --- | --- | --- |
| A | 1 | `--seconds 900` |
| B | 3 | `--seconds 20`, directly after the load |
| C | 3 | Packed; `--seconds 10 --query-rate 40000,200000,300000,700000 --no-check` |
| D | 3 | `--seconds 10 --event-rate 1000000,3500000 --no-check`, on the cluster of C |
| E | 1 | `--seconds 20 --hub-rate 200000`, on the cluster of F |
| F | 1 | `--seconds 18 --fault-at 3 --fault ...`, on the cluster of I |
| G | 1 | Packed; `--seconds 900` |
| H | 1 | Packed; `--seconds 20 --query-rate 40000,200000 --event-rate 1000000` |
| I | 1 | `scripts/bench-interference`, with `--phases none=10 scan=15 rebuild=10 backup=30`; later with `--restore-partitions 24` |
| J | 1 | Packed; `--seconds 5 --query-rate 10000,40000,100000,150000,...,400000 --no-check` |

Packed is `--storage-nodes 18 --gateways 8`. The answers of A, E, F, G and I were checked afterwards, with
`epochgraph-bench check`. B, C, D and the peers ran on other, slower machines: a load took 92 to 128 s there, and 67 to
77 s in the other runs. In the worst run of B, the hypervisor withheld 5.7 cores. These clusters pin their threads, so
other programs matter too: at an older commit, six busy loops raised p99 on 180 processes to between 44 and 84 ms.

![p99 and staleness over the 15 minutes of run A](../../docs/plots/headline.svg)

### Latency by template

Run A, in milliseconds.

| Template | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| `shared_flagged_device` | 0.08 | 1.5 | 2.9 |
| `device_velocity` | 0.10 | 1.7 | 3.0 |
| `owner_outflow` | 0.07 | 1.3 | 2.6 |
| `merchant_card_testing` | 0.10 | 2.1 | 3.7 |
| `linked_accounts` | 0.15 | 2.0 | 3.6 |
| `mule_chain` | 0.21 | 2.4 | 4.2 |
| `ring_merchants` | 0.38 | 3.3 | 5.5 |

The worst second had a p99 of 11 ms, and acknowledgement p99 was 77 ms. A query read 63 edges with 6.2 sub-requests in
2.3 rounds. An event costs the servers 23 µs of CPU time, or 17 µs packed. Under query load the nodes poll, so the
servers use 27 cores from 40,000 queries/s up: 536 µs per query in run A. Idle, directly after the load, they use 1.3 cores.

### Latency against load

![Latency against the query rate in run J](../../docs/plots/latency-against-load.svg)

Over Bolt, 15 storage processes at scale 0.1 answered 200,000 queries/s at a p99 of 14 and 17 ms in two runs of `d85dc07`,
and only 186,000/s in the third.

### Faults

Run F: 180 processes at peak load. Each fault lasts 10 s, and a slow disk delays each sync by 400 ms. The figures are those of
the worst second, and every target is met.

| Fault | p99, ms (target 50) | Staleness p99, ms | Its target | Failed queries | All nodes serving after the fault's end |
| --- | --- | --- | --- | --- | --- |
| Storage node killed | 5.6 | 93 | 500 | 0 | 3.6 s |
| Storage node paused | 3.7 | 95 | 500 | 0 | 0.3 s |
| Storage node cut off | 5.4 | 70 | 500 | 0 | 0.3 s |
| Storage node's disk slow | 2.1 | 97 | 500 | 0 | at once |
| Leader killed | 3.0 | 162 | 1,000 | 0 | 0.8 s |
| Leader paused | 4.4 | 434 | 1,000 | 0 | at once |
| Leader cut off | 3.8 | 459 | 1,000 | 0 | 0.3 s |
| Leader's disk slow | 5.3 | 110 | 1,000 | 0 | at once |
| Gateway killed | 1.4 | 71 | | 4, all on its connections | |
| Gateway paused | 2.9 | 231 | | 9, all on its connections | |
| All replicas of a partition paused | 1.9, of the answered | 1,851 | 2,000 | about 10% meanwhile, each within 69 ms | 0.3 s; errors and staleness normal within 1 s |

After each fault, the stream ended at exactly the last event sent.

![p99 and staleness through each fault](../../docs/plots/faults.svg)

With 700,000 queries/s offered, run C answered 231,000, 260,000 and 264,000/s. That is at least 94% of what it answered at 300,000,
and staleness p99 stayed under 80 ms. The driver could not send about half of the excess at all. With 3,500,000 events/s offered,
run D acknowledged 1,010,000 to 1,280,000/s, with query p99 at most 11 ms and at most 59 bytes per edge.

### Background work, backup and restore

Run I, beside peak load. No query failed.

| Beside checkout | Duration | One-second p99, ms: median; worst | Staleness p99 in the worst second, ms |
| --- | --- | --- | --- |
| Nothing | | 3.1; 3.6 | 111 |
| Scans of all 95 million payments | 2.1 s each | 3.7; 4.9 | 99 |
| Rebuilding a replica with an empty disk | 8.6 s | 2.6; 4.2 | 118 |
| Backup | 17 s | 4.2; 5.8 | 102 |

Without load, a backup takes 3.9 s and writes 2.5 GiB, and `backup verify` takes 2.2 s. Restoring it into 24 partitions ×
3 replicas takes 49 s, after which the count and sum of all payments are equal. The backup and the restored cluster were
on a memory file system.

### Against the baseline

Run B, alternating with the baseline, commit `3145407`, which does not pin. All checked answers were right. The hypervisor delayed both
commits heavily in the first pair of runs, and the baseline more in every pair, which flatters the latency ratios.

| | `3145407` | `4e7295a` | Ratio of medians |
| --- | --- | --- | --- |
| p50 | 201, 21, 19 ms | 3.5, 0.32, 0.34 ms | 0.016 |
| p99 | 295, 60, 47 ms | 61, 5.8, 6.4 ms | 0.11 |
| Staleness p99 | 795, 110, 103 ms | 393, 150, 137 ms | **1.36** |
| Failed queries | 398,565, 0, 0 | 174, 0, 0 | |
| Server cores | 16.5, 17.1, 17.2 | 24.3, 27.4, 27.4 | **1.60** |
| Bytes per edge before the run | 68, 62, 69 | 45, 45, 45 | 0.67 |
| Load time over HTTP | 159, 133, 116 s | 128, 109, 103 s | 0.81 |

### Peers

`scripts/bench-peers --seconds 3` (run 1 and FalkorDB), then twice with `--peers postgresql`, on an otherwise idle machine:
8 cores, one replica, scale 0.1. Both sides ingest at half of the peer's capacity with one ordered writer. All 674,382
checked answers were right. Cells are the peer's queries/s / epochgraph's / the ratio.

| | PostgreSQL 18.6, run 1 | Run 2 | Run 3 | FalkorDB 4.16.3 |
| --- | --- | --- | --- | --- |
| Mix | 23,235 / 143,591 / **6.2** | 23,874 / 165,126 / **6.9** | 24,406 / 146,168 / **6.0** | 1,011 / 177,324 / **175** |
| `shared_flagged_device` | 40,432 / 260,973 / **6.5** | 35,808 / 256,512 / **7.2** | 41,037 / 278,014 / **6.8** | 8,861 / 256,213 / **29** |
| `device_velocity` | 42,625 / 243,614 / **5.7** | 38,613 / 196,051 / **5.1** | 45,337 / 189,907 / **4.2** | 5,185 / 374,958 / **72** |
| `owner_outflow` | 58,578 / 408,267 / **7.0** | 59,976 / 396,277 / **6.6** | 71,037 / 408,146 / **5.7** | 8,117 / 494,177 / **61** |
| `merchant_card_testing` | 55,820 / 271,268 / **4.9** | 51,408 / 260,803 / **5.1** | 59,197 / 259,126 / **4.4** | 4,518 / 409,033 / **90** |
| `linked_accounts` | 21,842 / 148,756 / **6.8** | 19,413 / 124,024 / **6.4** | 24,679 / 118,854 / **4.8** | 5,161 / 143,446 / **28** |
| `mule_chain` | 29,050 / 167,288 / **5.8** | 23,289 / 139,975 / **6.0** | 32,921 / 116,385 / **3.5** | 7,679 / 155,856 / **20** |
| `ring_merchants` | 6,295 / 37,129 / **5.9** | 4,721 / 24,665 / **5.2** | 6,071 / 24,640 / **4.1** | 144 / 56,962 / **396** |
| Events/s offered | 38,500 | 40,500 | 42,000 | 4,000 |
| Queries in flight: peer; epochgraph | 16; 512 | 16; 2,048 | 16; 2,048 | 128; 2,048 |
| p99 on the mix, ms: peer; epochgraph | 5; 9 | 5; 55 | 5; 69 | 762; 36 |

Each side gets the client setting with its highest throughput, whatever the latency. While queries ran, PostgreSQL's
ingestion fell as much as 9% below the offered rate, and epochgraph's less than 1%. Both sides' rates vary by half from
machine to machine, so compare only within a run. The whole command takes 11 minutes.

### Other queries

`scripts/bench-peers --breadth` at `5dcb4f9`: 37 queries on a banking schema, on 8 cores, one run of 1 s per figure. Two
such comparisons ran at once on separate halves of the 32-core machine, each with every second query (`--template`).
epochgraph had 7 pinned nodes with colocated gateways. Every query had answers in common, and none differed.

The geometric mean of the throughput ratios is **2.95** with 3 million edges and **2.55** with 0.3 million; the medians
are 2.37 and 2.67. The first 32 queries guided the optimization, and give 2.70 and 2.42. The last five were written later,
and two of them then led to changes. All columns but the last are for 3 million edges.

| Query | PostgreSQL p50 ms | epochgraph p50 ms | PostgreSQL queries/s | epochgraph queries/s | Ratio | Ratio, 0.3 million |
| --- | --- | --- | --- | --- | --- | --- |
| `account_summary` | 0.10 | 0.08 | 326,740 | 740,079 | 2.27 | 2.39 |
| `top_counterparties` | 0.09 | 0.18 | 406,838 | 953,463 | 2.34 | 2.59 |
| `round_trips` | 0.08 | 0.23 | 412,499 | 822,157 | 1.99 | 2.67 |
| `triangle_cycles` | 0.12 | 0.08 | 185,957 | 180,473 | 0.97 | 1.53 |
| `timed_four_cycles` | 0.17 | 0.10 | 54,095 | 82,932 | 1.53 | 2.38 |
| `frozen_within_three_hops` | 1.31 | 0.13 | 4,886 | 22,535 | 4.61 | 5.55 |
| `large_transfer_chains` | 0.14 | 0.09 | 53,386 | 80,973 | 1.52 | 2.40 |
| `shortest_transfer_path` | 0.34 | 0.14 | 18,712 | 41,412 | 2.21 | 3.16 |
| `beneficial_owners` | 0.12 | 0.07 | 106,121 | 404,538 | 3.81 | 3.68 |
| `shared_identity` | 0.10 | 0.05 | 194,792 | 690,020 | 3.54 | 3.79 |
| `sanctions_exposure` | 0.39 | 0.10 | 16,470 | 74,157 | 4.50 | 3.40 |
| `scatter_gather` | 0.11 | 0.07 | 151,959 | 355,182 | 2.34 | 2.72 |
| `unrelated_recipients` | 0.09 | 0.07 | 113,283 | 384,159 | 3.39 | 1.96 |
| `hub_top_senders` | 0.90 | 0.45 | 8,304 | 3,665 | 0.44 | 0.42 |
| `hub_to_customer` | 5.50 | 0.07 | 1,454 | 232,972 | 160.23 | 13.93 |
| `branch_risk_by_country` | 17.66 | 2.59 | 320 | 690 | 2.16 | 6.01 |
| `indexed_risk_cohort` | 2.78 | 0.15 | 3,110 | 16,718 | 5.38 | 2.01 |
| `unindexed_name_search` | 19.71 | 0.90 | 346 | 1,440 | 4.16 | 1.99 |
| `structuring_scan` | 68.61 | 3.74 | 61 | 264 | 4.33 | 4.31 |
| `shell_company_directors` | 9.98 | 0.79 | 730 | 1,475 | 2.02 | 1.89 |
| `pass_through` | 0.12 | 0.20 | 243,761 | 961,854 | 3.95 | 2.78 |
| `hub_latest_transfers` | 0.10 | 0.20 | 193,518 | 28,228 | 0.15 | 0.15 |
| `hub_degree` | 1.84 | 0.08 | 3,796 | 33,433 | 8.81 | 7.79 |
| `channel_profile` | 0.16 | 0.07 | 148,086 | 439,854 | 2.97 | 3.55 |
| `household_transfers` | 0.20 | 0.08 | 65,092 | 219,546 | 3.37 | 2.79 |
| `same_branch_recipients` | 0.21 | 0.11 | 50,128 | 88,912 | 1.77 | 1.95 |
| `common_recipients` | 0.17 | 0.08 | 73,857 | 131,474 | 1.78 | 2.54 |
| `high_risk_directors` | 1.63 | 0.12 | 3,150 | 17,389 | 5.52 | 4.04 |
| `riskiest_customers` | 0.19 | 0.09 | 56,821 | 83,704 | 1.47 | 0.53 |
| `daily_volume` | 54.27 | 5.38 | 164 | 284 | 1.73 | 2.12 |
| `crowded_addresses` | 68.61 | 4.80 | 152 | 360 | 2.37 | 1.19 |
| `sanctioned_to_frozen` | 55.30 | 1.95 | 206 | 699 | 3.39 | 3.17 |
| `hub_largest_cash` | 96.26 | 0.16 | 100 | 13,879 | 138.79 | 15.83 |
| `dormant_accounts` | 18.69 | 1.68 | 436 | 850 | 1.95 | 1.63 |
| `shared_phone_pairs` | 3.46 | 0.21 | 2,122 | 11,729 | 5.53 | 4.77 |
| `customers_by_country` | 22.78 | 7.74 | 342 | 230 | 0.67 | 0.77 |
| `transfer_by_id` | 59.39 | 3.68 | 134 | 500 | 3.73 | 5.78 |

- `hub_latest_transfers` and `hub_top_senders` read one unsplit hub, which has one replica here and so one core.
  PostgreSQL has an index on the filtered column, and all 8 cores.
- `customers_by_country` aggregates over a fifth of a label, whose nodes are separate allocations; PostgreSQL reads a
  table sequentially. `riskiest_customers` asks every partition for its best index entries.
- The ratios above 100 are differences of plan. PostgreSQL has no index on a transfer's amount or id, and its parallel
  query is off, which favours its throughput and raises the latency of its scans.

### Import

The payments graph at scale 1 has 120 million edges and 4 million nodes, in 6.6 GB of CSV files. These are single runs
with default options, validation included. The cluster (`--partitions 60 --sequencers 3`, 3 replicas) and the client
shared one 32-core AMD EPYC virtual machine, and the files were in memory. The cluster writes about 45 GB meanwhile.
The figures are those of version 0.1.0.

| Further options of `cluster start` | Seconds | Million edges/s |
| --- | --- | --- |
| `--storage-nodes 24 --gateways 2` | 53.3 | 2.25 |
| `--storage-nodes 180` | 52.3 | 2.29 |

```sh
# Writes the files into DIR, and prints the --nodes and --edges arguments for them.
# Import them at once: their SENT edges expire over the next 30 minutes.
build/release/epochgraph-bench csv --scale 1 --state-dir DIR
```

### TLS

TLS between nodes costs about 10% more server CPU at peak load, and TLS with tokens for clients adds
little on the gateways. These are the medians and ranges of three 3 s runs on one 32-core AMD EPYC
virtual machine, at 40,000 queries/s and 250,000 events/s, with the gateways near saturation:

| TLS | Gateway cores | All servers' cores | Query p50, ms | Query p99, ms |
| --- | --- | --- | --- | --- |
| None | 3.5 (3.5–3.6) | 13.5 (13.1–14.4) | 1.5 (1.5–2.2) | 9.6 (6.8–12.3) |
| Between nodes | 3.8 (3.7–3.8) | 15.0 (14.4–15.1) | 2.4 (2.4–2.8) | 12.7 (9.6–13.8) |
| Everywhere, with tokens | 3.8 (3.8–3.9) | 18.4 (14.5–18.8) | 6.3 (2.3–6.5) | 16.9 (12.3–16.9) |

In the last row's two slow runs the extra CPU was on storage nodes, which client TLS does not touch.

```sh
scripts/bench-transport --variants tls=all tls=peers tls=off --scale 0.1 --partitions 60 \
                        --storage-nodes 12 --gateways 4 --seconds 3
```

### One partition

`partition-bench` runs one partition in one thread, with simulated time. The figures are from an AMD EPYC virtual
machine with 32 cores that was running other jobs; each range is that of two runs, near commit `1e556e8`. Sizes marked *
are from one run of `ab64456` with `--seconds 130`, whose layout is about 8% smaller.

```sh
scripts/build partition-bench
build/release/partition-bench --seconds 900                                      # 1 of 60 partitions at scale 1
build/release/partition-bench --scale 1.67 --partitions 1 --seconds 90 --hub-owner   # production size; 16 GB
```

| Figure | 1 of 60 partitions at scale 1 | Production size |
| --- | --- | --- |
| Nodes; half-edges | 67,000; 4.2 million | 6.7 million; 401 million |
| Bytes per edge after loading | 40.8* | 43.0 to 43.4 (8.7 GB resident) |
| Bytes per edge during the stream, with versions | 47.4* | 48.9 to 49.2 |
| Growth from minute 5 to minute 15 | 0.2% to 0.4% | not measured |
| Apply, per half-edge of the stream | 1.0 to 1.5 µs | 1.0 to 1.8 µs |
| A card's 3 devices: alone; prefetched in a batch | 0.5 to 0.9 µs; 0.2 to 0.4 µs | 1.1 to 1.3 µs; 0.3 to 0.4 µs |
| A card's payments of the last minute, prefetched | 0.3 to 0.6 µs | 0.5 to 0.7 µs |
| The same at a 60 s old epoch | 1.5 to 2.5 µs | 2.2 to 2.9 µs |
| The hub's declined payments of the last 5 s | 3 µs in one fragment (one run) | 84 to 103 µs, unsplit, 8.4 million edges |
| The same at a 60 s old epoch | 0.4 ms (one run) | 115 to 123 ms |
| Checkpoint size | 72 MB* | 7.3 GB |
| Writing it; loading it (CPU time, without the disk and the graph hash) | 0.08 to 0.15 s; 0.07 to 0.18 s | 18 to 26 s; 16 to 19 s |
| The graph hash, per half-edge (added after 0.1.0; three runs with `--seconds 130 --hub-owner`) | 14 to 19 ns | not measured |

### Cost of the checkout queries

`scripts/build query-bench && build/release/query-bench --servers 8 --queries 10000 --repeats 5` runs the
benchmark's queries in one thread, without network or ingestion: scale 0.1, 60
partitions in 8 replica sets, no split hub. Averages per query, best of five runs, on one core of a
shared AMD EPYC machine:

| Query | Rounds | Sub-requests | Edges | Bytes | Gateway µs | Storage µs |
| --- | --- | --- | --- | --- | --- | --- |
| `shared_flagged_device` | 1.9 | 3.1 | 36 | 248 | 2.3 | 4.3 |
| `device_velocity` | 1.9 | 3.2 | 33 | 729 | 3.4 | 4.8 |
| `owner_outflow` | 1.9 | 1.9 | 4 | 125 | 1.5 | 1.9 |
| `merchant_card_testing` | 1.9 | 1.9 | 14 | 348 | 2.0 | 3.6 |
| `linked_accounts` | 2.8 | 4.0 | 87 | 1,698 | 7.8 | 11.0 |
| `mule_chain` | 2.9 | 6.3 | 60 | 1,094 | 5.8 | 16.8 |
| `ring_merchants` | 2.9 | 10.0 | 397 | 4,702 | 32.0 | 87.7 |
| The mix | 2.2 | 3.8 | 63 | 917 | 7.0 | 13.2 |

The times differ by a factor of two between hosts and hours; the counts do not. `--event-file` and
`--query-file` measure another workload, and `--time-slices` reports the longest step.

A storage node runs up to 8 small sub-requests that arrive together as one batch, so that their cache
misses overlap. It never waits to fill a batch. `--batch-size 1 8` measures both.

## Separate machines

Sequencers and gateways had 3-core machines of their own. The
[journal](separate-machines.md) has that version's runs on 180 machines, with power losses and a zone cut off.

### 1,028 nodes

330 partitions × 3 replicas, 5 sequencers and 33 gateways, with the storage nodes on 180 one-core machines.
Commit 72e3db7, scale 0.3 and 250,000 events/s; 27,000 answers were checked and none was wrong.

| Figure | Measured | Target |
| --- | --- | --- |
| Start, until `status --check` succeeds; until every gateway was seen ready | 5.5 s; 9.8 s | 60 s |
| Staleness p99 | 193 to 211 ms | 500 ms |
| Busiest sequencer process | 0.41 cores | 1 core |
| Query rate with p99 within 50 ms | 1,000/s (p50 9 ms, p99 37 ms) | |
| Query p99 at 2,000 (with the faults below), 3,000 and 4,000 queries/s | 51, 54 and 51 ms | |
| The leader is killed: worst one-second query p99 and staleness | 49 ms and 397 ms | |
| 60 storage nodes (6%) are killed as well: the same | 74 ms and 227 ms | |

Neither fault failed a query. A query that expands a split hub or a large device waits for the slowest of
up to 330 nodes. On one 32-core machine, 1,003 processes start in 5.5 s, and staleness p99 at
250,000 events/s is 348 ms.

### Adding machines

24 partitions × 3 replicas at scale 0.1, on 2-core storage machines. Query drivers (`--event-rate 0`, so
they draw from the load's last payments) raise their rate in steps of 6 s, while another driver sends
100,000 events/s. Each cell has two series on different machines: commit 4700eeb, then 73981fb.

| Storage nodes + gateways + query drivers | Highest step with every driver's p99 within 50 ms | Highest answered rate | Ingestion, of 1,500,000 offered events/s |
| --- | --- | --- | --- |
| 6 + 3 + 2 | 26,000/s; none (97 ms at 22,000/s) | 38,000 to 51,000/s; 44,000/s | 559,000 to 646,000/s; 555,000/s |
| 12 + 6 + 4 | 52,000/s; none (78 ms at 44,000/s) | 110,000/s; 119,000/s | 812,000/s; 925,000/s |
| 24 + 12 + 8 | 88,000/s; none (52 ms at 88,000/s) | 197,000/s; 204,000/s | 953,000 to 1,111,000/s; 776,000/s |

The answered rate grew by at least 2.1 and 1.7 times per doubling in both series. **Capacity within 50 ms
grew by 2.0 and 1.69 times in the first series, against a target of 1.7, and could not be measured in the
second**, where p99 exceeded 50 ms at the lowest step of every size. Even in the first series, the lowest step had a
p99 of 32 to 45 ms, rising with the sub-requests per query (1.9, 2.9 and 3.8). In the second, two drivers of the
middle size ran 5 s behind the others, which may overstate its 119,000/s.

Ingestion does not scale in proportion: it is one stream, from one driver through one leader.

### One production-size partition

6.7 million nodes and 378 million adjacency entries (`--scale 1.67` on one partition), as one replica on a
32-core machine, over loopback. Commit 9d55bd4; answers were not checked.

| Figure | Measured | Target |
| --- | --- | --- |
| Resident memory: as the load ends; two minutes later; after a restart | 9.0 GB; 8.0 GB; 8.2 GB | |
| Checkpoint | 6.7 GB | |
| Query p50 and p99 at 5,000 queries/s beside 8,400 events/s | 0.24 ms and 1.0 ms | |
| Restart with a cold page cache, two minutes after the load (258 MB of WAL) | 14.2, 15.4 and 19.4 s | 30 s |
| Rebuild from a peer, with `transfer_bytes_per_second` at 64 MiB | 97 s | |

`checkpoint_max_wal_bytes` bounds the WAL to 384 MiB per replica, or 11 to 25 s of replay. During a bulk
load it reached 2.6 GB, so a restart then takes longer.

### Sizing for 400 million nodes and 12 billion edges

This table is **projected** from the figures of 0.1.0, for the standard profile, 60 partitions × 3 replicas, 40,000 queries/s
and 250,000 events/s. A cluster of this size has not been run. The production profile needs 2.5 times the memory.

| Role | Count | Cores each | Memory each | Disk each | Basis |
| --- | --- | --- | --- | --- | --- |
| Storage, one replica per node | 180 | 2 | 16 GB | 40 GB | 9 GB measured, plus slack; three checkpoints and the WAL |
| Or storage, packed | 24 | 4 | 128 GB | 300 GB | 7.5 replicas each. A node restarts up to `compute_threads` (4) of them at a time. |
| Sequencer | 5 | 4 | 4 GB | 40 GB | `max_log_bytes` is 16 GiB |
| Gateway, with 180 storage nodes | 33 | 3 | 8 GB | none | Measured on the slow network. Fewer suffice where packets are cheap. |
| Or gateway, with packed storage | 12 | 3 | 8 GB | none | The same |
