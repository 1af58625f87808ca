# Transport: the event loop, connections between nodes, and HTTP framing

## Problem

The design's measurements say that system calls and wake-ups cost more than graph work. The transport
must also recover from a network partition within a second, at 1,000 nodes, without mistaking a paused
peer for a dead one. Batching is in [flush-policy](flush-policy.md), and authentication in
[transport-security](transport-security.md).

## The loop

A steady iteration makes one `epoll_pwait2`, one `recv` per readable socket and one `send` per peer
with output.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Level-triggered, one read of at most 512 KiB per socket | Edge-triggered until `EAGAIN` | Saves the second `recv`, and a bulk transfer cannot starve other sockets. |
| Timeout in `epoll_pwait2` | `timerfd` | No extra call to rearm; `epoll_wait` rounds to milliseconds and remains as the fallback. |
| A heap with back pointers | Lazy cancellation | Nearly every query timer is cancelled. Lazy entries would pile up for a whole timeout. |
| A worker signals the `eventfd` only while the loop sleeps, and nobody reads it | Write and read for each completion | A busy loop pays nothing. |
| Worker threads start on first use | Six threads per process | 1,000 processes per machine. |

**After SIGSTOP and SIGCONT** `epoll` fails with `EINTR`, and every timer is overdue. Firing them
would time out requests whose replies are in the socket buffers. Retrying on `EINTR` is not enough,
because the pause can fall just after the poll. So when the earliest timer is more than 50 ms late,
the loop polls again and reads for up to 5 ms first. The limit is in time, not in iterations: under
overload, where each iteration is slow, a count would starve the timers.

## Dead connections

After a partition, TCP retransmits with exponential backoff: a 10 s partition heals after 12.6 s, by
the 200 ms doubling schedule.

| Option | Problem |
| --- | --- |
| Heartbeats | A wake-up per connection on an idle cluster, and they cannot tell a paused peer from a cut-off one, so a pause would drop queued messages. |
| `TCP_USER_TIMEOUT` | It also ends a connection whose paused peer has a zero window. |
| **Ask the kernel** | Chosen. |

Every 200 ms, for connections that have sent but received nothing, the network reads `TCP_INFO`. Two
unanswered retransmissions or three unanswered window probes mean that the path is gone; a paused
peer's kernel still answers both. The connection is then replaced, and each connection attempt is
restarted after 400 ms instead of waiting for the 1 s SYN retransmission. An idle process runs no
check. A new inbound connection tells the other side that its own is stale.

Measured in a network namespace, with all traffic between the nodes of a 2 × 3 cluster dropped for 0.4
to 10 s (14 runs): a scan with `max_staleness_ms` 200 succeeded again 0.00 to 0.36 s after the heal,
including any election.

## One connection per pair

Replies share the request's connection, so acknowledgements ride on data. If both sides connect at
once, both connections stay, and each side keeps sending on the one that it established first. A
tie-break would need either a switch of connection, which reorders messages, or a parked handshake,
which stalls if the preferred direction is the one that is stuck. The race needs both to connect
within one round trip.

Outgoing sockets set `SO_REUSEADDR` too. Otherwise an ephemeral port of a node that started early can
block the listening port of a later one, when a large cluster's ports are in the ephemeral range.

## HTTP

With 256 pipelined 400-byte requests per write and a fixed reply, the server thread spends 0.27 to
0.29 µs per request, system calls included (three runs of 2 million requests).

An oversized request is answered from its headers. Closing at that point makes the kernel reset the
connection, and a client that writes its whole body before it reads never sees the 413. So the stream
writes the response, shuts down its output, and discards input for up to 30 s. A request that fails
authentication has its body parsed and dropped, which keeps the connection and buffers nothing.

Beast bounds headers and bodies, but not a chunk header or a trailer; the connection bounds its
unparsed input itself. It also refuses a `Transfer-Encoding` other than chunked.
