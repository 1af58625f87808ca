# How the benchmark generates its workload and checks answers

## Problem

The stream must be produced at 1,000,000 events/s on one core, with no no-op, against a graph of 120 million edges that
the generator must not hold. Timestamps are relative to the start of the run, which is unknown while the graph loads.
And the answers must be checked at their reported positions without slowing the run.

## Generator: functions of the index, plus one byte per payment

An edge's endpoints are a hash of its id, passed through the closed inverse of a Zipf-Mandelbrot distribution. So a
delete or a change needs no lookup of the edge. What cannot be computed is stored:

| State | Size at scale 1 | Why |
| --- | --- | --- |
| Deleted, `declined` inverted, parity of `amount` | 191 MB | A change must differ from the current value. |
| First live payment id of each card | 13 MB | A node delete removes the card's payments in O(1). |
| Version of each `USED` slot | 37 MB | It equals the endpoints' deletion counts while the edge is live. |

Options that were rejected on paper: a random new amount (a no-op once in 25,000 changes); a random `USED` slot for each
refresh (two refreshes of one slot in one millisecond are a no-op about every 10 s, so the slots are walked with a prime
stride); an exact degree counter per card (it needs a pass over 95 million edges at each start; the expected degree
keeps the count within 1% in the unit test).

A plain Pareto law capped at 5,000 edges would have about 10 device farms and reach the required 2% of large expansions
only through the merchant query. The chosen exponent, 0.57, puts about 1% of `USED` edges on devices with 1,000 or more
edges, so the farms meet the 2% by themselves.

## Time

Choosing the start time in advance means waiting for it, or starting with an empty one-minute window. Instead each batch
of the load uses the current prediction of the load's end, and the edges that short windows select come last. Each
batch's time is recorded in a timeline file. With the seed, that file reproduces every event, which also lets a later
run continue on the same cluster.

## Oracle: after the run, single version

A concurrent oracle would take a core from the machine under test and need versions. Replaying afterwards needs neither:
samples are sorted by position and evaluated as the replay passes them. It stores only payments that can still fall in
a query's window.

The oracle is checked in three ways: cases with fixed expected answers for each template, planted wrong answers and wrong labels, and
PostgreSQL, whose 46,266 answers to independently written SQL were all equal in the first run.

## Peers

- Both peers are driven by the same driver through their wire protocols, so client cost is equal.
- One statement per event would have been unfair. Batches are regrouped into set-oriented statements, split wherever
  two events do not commute.
- FalkorDB 4.16.3 returned one account too few in 15 of 11,567 answers to `linked_accounts` when both `USED` hops were
  in one pattern. With a `WITH` between the hops no answer differed. The cause was not investigated.
- Wrong guess: the first capacity probe read "events scheduled in the window and acknowledged by its end", which is 0
  for a peer that is more than the warm-up behind. It now counts acknowledgements per second.
- Closed-loop runs first counted queries by send time, which distorts a 1 s window when latency is 2 s. They now count
  replies by arrival.
