# Pinning the benchmark's processes

## Problem

On an otherwise idle 32-core virtual machine, no run used more than 21 cores, yet the driver's own send delay had a p99
of 2 to 6 ms and gateways were saturated. Runnable threads were waiting while cores were idle: this kernel packs tasks
onto few virtual CPUs. That measures the scheduler, not the system, whose production roles have their own machines.

## Options

180 storage processes at peak load; single runs of different commits, so only large differences mean anything.

| Set-up | Scale | p50 | p99 | Driver's send delay, p99 |
| --- | --- | --- | --- | --- |
| 4 gateways, not pinned | 1 | 15 ms | 58 ms | 6.2 ms |
| 8 gateways, not pinned (six runs) | 0.1 | 5.3 to 8.0 ms | 18 to 29 ms | |
| 8 gateways, pinned, first minute after the load | 1 | 5.5 ms | 25 ms | 3.0 ms |
| The same, later, with a storage node or the leader killed | 1 | 3.4 to 3.5 ms | 12 to 13 ms | 1.3 to 1.6 ms |

The default is now one gateway per 5,000 queries/s, and pinning from 24 cores up. `--no-pin` suits a shared machine. The
thread that samples `/proc` runs at idle priority, because one sample of 180 processes takes milliseconds; its own gain
was not measured.

## Wrong guesses

- One gateway per 10,000 queries/s was too few: with 6 sub-requests per query, a query costs a gateway about 94 µs.
- Raising FalkorDB's `DELTA_MAX_PENDING_CHANGES` did not speed up its load (17,000 edges/s on a busy machine).
- The event rate first counted only events scheduled in the window, so overloaded runs showed 0.

## Later

The cluster now pins itself ([cpu-scheduling](cpu-scheduling.md)). The benchmark only puts the driver on the CPUs that
are left, where its query threads poll, so that their own wake-ups do not count as the server's latency.
