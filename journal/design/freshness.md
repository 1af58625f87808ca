# Freshness: how a gateway bounds `age_ms` and chooses an epoch

## Problem

`age_ms` promises that every event accepted more than `age_ms` before a query arrived is in its
result. A deposed leader, a paused gateway and a wrong clock must not make it too small, it must
stay small on an idle stream, and it must cost nothing per query.

## Options

| Option | Fails when |
| --- | --- |
| Wall clock minus `epoch_time` | The gateway's clock is behind: old data looks fresh. |
| Time since the last feed message | A deposed leader keeps sending, and messages buffered during a pause arrive looking new. |
| Ask the leader for each query | Correct, but adds a quorum round to every query and makes reads fail with the leader. |
| **Background probes** | Chosen. |

The gateway reads its monotonic clock (t0), then asks the leader for the committed epoch I, which a
quorum confirms after the probe arrived. Everything committed before t0 is then at most I, and the
age of T is the query's arrival minus the latest t0 with I ≤ T. Every delay, anywhere, only makes
that t0 older. The price is an overestimate of up to one probe interval (20 ms), and 50 probes a
second for each gateway.

## Details that the first sketch got wrong

- **Which arrival time.** The HTTP server's timestamp is right for the deadline but wrong for the
  age: a process can be paused between reading the clock and reading the socket, and a query sent
  during the pause would get the age from before it. The age uses a reading taken after the bytes
  are in memory.
- **That reading stays fixed while the query waits.** With the current time instead, a bound below
  the probe interval could never be met. With it fixed, any probe sent after the arrival gives age
  0, so `max_staleness_ms: 0` is a linearizable read for one extra probe.
- **An epoch older than the gateway's first probe** (a gateway started during a stall, or `at_epoch`
  in its first minute) has no measured age. The first version estimated it from the difference of
  epoch timestamps plus 2 s, on the argument that a majority of the sequencers' clocks would have to
  be wrong. The simulation refuted that (seed 433): with one sequencer down and one clock behind, the
  time that a majority has reached is the wrong clock's, timestamps advance 1 ms per epoch, and the
  age came out too small. A monotonic bound from the leader would cover only epochs of its own term,
  so an "unknown" value is needed in any case. Such an epoch now always reports 10^12 ms, and never
  satisfies `max_staleness_ms`. No wall clock enters `age_ms`.
- **A failed query must not bind its session.** The simple rule, "remember the last epoch chosen",
  lets one `max_staleness_ms` query that fails on a stalled partition push the connection to an
  unclosed epoch, after which its default queries fail too. An epoch binds the session while its
  query runs, and afterwards only if the client saw it.
- **Unclosed epochs only in a stall.** A small bound or a `min_epoch` just ahead of the closed epoch
  could be met from the committed epoch, but `closed: false` would then appear in a healthy cluster.
  Such queries wait instead, until the sequencers report a stalled partition or an epoch has waited
  250 ms.

## The same probe as a barrier

A schema acknowledged by gateway A may not have reached gateway B. Before B refuses an event or a
query for its schema, it waits for one probe sent after the request arrived and for the feed to reach
that probe's epoch, then tries again. Valid requests and syntax errors pay nothing.
`GET /v1/streams/{stream}` and `GET /v1/schema` use the same barrier, so their answers never go
backwards across gateways.

## Following the leader

The feed could come from any member. Gateways take it from the leader: it learns of a commit first,
and its failure is already detected by the probes, whereas a paused follower would cost a separate
400 ms timeout. A hint that names the leader of an already known term is ignored. Followers keep
naming a dead leader until the next election, and believing them would resend every pending batch
on each feed update.

## A clock that stands still

The probes assume that the gateway's monotonic clock runs. In a paused virtual machine it may not, and
after 6 s the first query reported an age of 22 ms. A probe per query would be exact, at the price
rejected above. Instead each storage reply carries its replica's newest epoch time. If that is further
ahead of the query's epoch than the measured age allows (plus 300 ms, since idle epochs are 200 ms
apart), the difference becomes the age. Timestamps can only raise an age, so the argument of seed 433
does not apply. Relabelling the reply was not enough: a query may have read `epochgraph.age_ms()`, so it
runs again at the same epoch. Choosing a newer epoch would break the order of a pipelined connection.
A query that reads no other machine has no evidence until the feed arrives.
