# Unix-domain sockets between nodes on one host

## Problem

On 180 storage processes `send` was 47% of a gateway's CPU time, because loopback runs the receiver's
TCP input in the sender (flush-policy.md).

## Design

A node also listens on an abstract Unix-domain name made from its TCP address. A node whose peer has
a loopback address tries that name first and falls back to TCP. Framing, TLS and the handshake are
the same.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Abstract names | Socket files | They belong to a network namespace, so a partition between namespaces stays effective, and a killed node leaves nothing behind. |
| The name of the bound address | The server's id | A proxy at the advertised address is not bypassed. |
| Loopback peers only | Any peer | Any local process could take the name of a remote address. |
| A node fails to start if its name is taken | Serve TCP only | Its peers would connect to the holder of the name. |

Packet filters, `tc` and `tcpdump` on the loopback interface no longer see traffic between nodes.
So `use_unix_sockets` is off by default. It was on at first, and a fault test that cut a local cluster
with nftables then injected no fault at all; a user's test would have done the same without a sign.

## Measurements

The quarter-size cluster of cpu-scheduling.md, two runs each, taken in turn:

| | p50, ms | p99, ms | Gateway cores | Storage cores |
| --- | --- | --- | --- | --- |
| TCP | 1.8, 2.1 | 60, 13.7 | 1.47, 1.53 | 2.79, 2.77 |
| Unix-domain | 1.3, 1.3 | 12.9, 12.2 | 1.38, 1.47 | 2.57, 2.56 |

The 60 ms was one bad second; that run's median second had 12.8 ms.

## The roofline is the wake-up

I expected `send` to halve. The gain is 5% of the gateways' CPU time and 8% of the storage nodes', and
a third of the median. In a profile of two unpinned gateways with 180 storage processes, `send` was
still 51% of the samples. 37 of those points were the wake-up of the receiver, which on this virtual
machine probably means the exit to the host for an interrupt to another core. Copying and queueing
took 3, and replies to clients over TCP took 8.

A storage process that gets a read every few hundred microseconds is asleep for nearly each one, so
the floor is one wake-up per sub-request, about 10 µs here, six times a query.

| Not built | Why |
| --- | --- |
| One `io_uring` submission per flush | It saves the entry into the kernel, about 1%, and no wake-up. |
| Shared-memory rings | A sleeping receiver needs the same wake-up. |
| A writer thread | It moves the cost to another core, and the benchmark gives a gateway one core. Another gateway uses that core as well, so `cluster start` now defaults to one per 3 cores and 2 partitions, instead of one per 4 cores and 8 partitions. |

## Superseded

The table's second row was wrong to assume that the receiver sleeps.
[shared-memory-reads](shared-memory-reads.md) replaced the Unix-domain sockets.
