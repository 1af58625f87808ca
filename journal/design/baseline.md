# Baseline

The first version that runs checkout scoring end to end is commit `3145407`. Later versions are measured against it.
The README and two reference pages were added shortly after it.

These runs used commit `b76754f`, on a 32-core AMD EPYC virtual machine with 126 GiB, with the driver on the same
machine. Compilers and test suites were using about half of its cores, so the latencies are upper bounds. Both runs
lasted 60 s at the full peak rates, 40,000 queries/s and 250,000 events/s, on 12 million edges.

| | `scripts/bench --scale 0.1 --partitions 8` | `scripts/bench --scale 0.1 --partitions 60` |
| --- | --- | --- |
| Storage processes | 24 | 180 |
| Answers/s; acknowledged events/s | 39,996; 249,975 | 39,678; 248,538 |
| Checked answers; wrong | 48,124; 0 | 47,730; 0 |
| Query p50, p99, p99.9 | 4.6, 61, 123 ms | 14, 90, 201 ms |
| Refused queries (`THROTTLED`) | 0.07% | 0.70% |
| Staleness p50, p99 | 16, 92 ms | 52, 303 ms |
| Payment to score, p99 | 115 ms | 262 ms |
| Server cores; whole machine | 10.1; 26.8 | 12.6; 29.0 |
| Sub-requests, rounds and edges per query | 3.9, 2.2, 142 | 6.3, 2.3, 141 |
| Bytes per edge after loading; at peak | 99; 156 | 136; 196 |
| Load time | 5.9 s | 7.6 s |

In both, 68% of the answers were not empty, and 6.8% of the queries expanded a node with 1,000 or more edges.

## First comparison, on 180 processes

`scripts/bench --scale 0.1 --partitions 60 --gateways 8 --seconds 8 --query-rate 40000,120000`, without pinning, three
alternating runs each. There is no gain beyond the noise in this configuration; at overload the later commit answers
4% fewer queries (medians).

| | `baseline` | `68cab81` |
| --- | --- | --- |
| p99 at 40,000 queries/s | 19.2, 19.2, 28.7 ms | 17.7, 25.6, 21.8 ms |
| Server cores at that rate | 22.7, 22.4, 21.9 | 21.3, 21.1, 21.1 |
| Answers/s with 120,000 offered | 108,229, 119,137, 116,530 | 114,754, 95,737, 111,852 |

## At the release commit

[runs-0.1.0.md](runs-0.1.0.md#against-the-baseline) has the runs of `4e7295a`. Two figures are worse than the baseline's.
Server CPU is 1.6 times as high, which is the price of polling ([shared-memory-reads.md](shared-memory-reads.md)). Staleness p99
in the 20 s directly after a load was 137 and 150 ms, against 103 and 110. On a faster machine, the worst second directly after
a load had 111 ms, and the 15-minute p99 was 61 ms. I suspect the checkpoints that follow a load, which share one disk with 180 logs,
but did not confirm it.
