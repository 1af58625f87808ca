# Slow and lossy links

## Problem

Three faults had one cause: the transport was a single queue, and nothing measured a link.

- One request of 65 MB at 1 Gbit/s caused ten elections, because heartbeats waited behind its entry.
- With the leader's link capped at 150 Mbit/s, staleness reached 3.1 s.
- A gateway that lost 10% of its packets stayed ready, and about 1,100 of its queries failed.

## Control messages beside bulk data

| Option | Verdict |
| --- | --- |
| A second connection per pair of servers | Doubles handshakes and descriptors (1,000 nodes), and every message type needs a classification. |
| Split large messages in each protocol | The log's entries, batches, feed bases and read replies would each need their own reassembly. |
| **Channels on the one connection** | Chosen. Each message type is a channel. Above 256 KiB of backlog, frames leave in 64 KiB fragments, the channels in turn. |

A message on an idle connection is written as before, so the usual path gains one comparison and one
lookup in an empty table. `TCP_NOTSENT_LOWAT` keeps the backlog out of the kernel, where nothing could
overtake it. Losing the order between types had three consequences:

- The parts of an epoch must precede its delivery, so they share a channel.
- An empty append names the last entry sent, so it cannot overtake entries without being rejected.
  `Heartbeat` names no position. It is sent only while over 32 KiB are unreceived.
- A resignation now overtakes entries, which would reset the followers' election timers. A follower
  ignores a leader that has resigned.

In the simulator, a 16 MB request on 50 Mbit/s links is acknowledged without an election.

## A leader with a slow link

Once heartbeats get through, a leader that cannot carry the log is never deposed. The first rule
considered, "resign when a commit takes 250 ms", fires on one large entry on any link, and the election
would discard that entry every time. The rule now times only a backlog of at most 4 MiB, and only while
a quorum keeps answering and the leader's own loop keeps running. A member leads for 10 s before it may
resign, and resigns once in 5 minutes at most, which bounds the elections if all links are slow.
In the simulator (40 Mbit/s of events, the leader capped at 50), `age_ms` stays below 1 s.
The rule later mistook starved followers for a slow link ([CRASH-240](../bugs/CRASH-240-handover-to-a-starved-member.md)).

## A gateway that loses packets

Failed or slow queries are a poor signal: overload and a slow partition cause them on every gateway at
once, and an unready gateway gets no queries by which to see its recovery. TCP's retransmission
counters are specific and work on an idle gateway. Retransmissions that the peer reports as duplicates
are subtracted, since a starved CPU causes those. A gateway withdraws only if most of its active
connections lose 2% and most of the gateways that it asks do not. Loss of inbound packets alone is not
detected.

## What the simulation found

With a permanent limit of 1 MB/s, 5 of 8,000 seeds made no progress. The gateway kept 4 MiB of batches
in the transport, more than its clients' timeouts, so each had expired on arrival and the retries
kept the queue full. In another seed, replicas counted as silent while their large replies arrived.
