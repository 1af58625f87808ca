# Hub splitting

## Problem

The largest merchant takes 20,000 of 250,000 events/s, and ten times that in the stress case. An update is O(log degree)
and costs under 1 µs, so one core can apply them; the trouble is skew. Among 60 partitions the hub's owner applied 3.65
times the median's records, and 19.5 times in the stress case. The target is 1.3.

## Options

| Option | Verdict |
| --- | --- |
| Do not split | Available as `max_split_node_count=0`. Measured below. |
| Shard the hub's list by hash over k partitions | Not built. It must transfer millions of edges, and an update still touches two partitions. |
| Move the hub's half of each edge to the neighbour's partition | Chosen. That partition has the whole edge already, so nothing is transferred, and an update touches one partition. Enumerating the hub asks all partitions. |

## Mechanism

The first plan treated the owner specially, and needed a rule that only one node prepares at a time: with two hubs
preparing, each built a fragment of the other, and whichever was cut over first made one of them stale. What removed the
special cases is that **the set of edges that a partition stores only ever shrinks**:

- A partition keeps a half under each node that it owns, for the edges that `get_edge_placement` leaves with it.
- It mirrors each such half under the neighbour, if that is a split or preparing node owned elsewhere.
- A read of a split node filters rows by the placement at its epoch; the sweep deletes them by the placement at the horizon.

So the owner builds nothing: its fragment is its old list, filtered. Any number of nodes may prepare at once, and an edge
between two split nodes needs no further code. From *prepare* on, apply writes the mirror as a copy of the merged row, not
as a second merge, because the background build may not have reached that edge yet. The build of one fragment took 0.08 s
on a partition of 4.2 million half-edges, in steps of at most 0.5 ms.

## Detection

The first rule was a degree of 1 million, or 10,000 updates/s. An absolute rate is wrong twice: an import at 2 million
edges/s would permanently split every popular node, and 3,000 updates/s already break the 1.3 target at 60 partitions. The
rate rule is now relative: a sixth of the partition's updates for 5 s, and at least 1,500/s.

Only lists of 512 edges or more were counted at first. That missed a small node with a high update rate, and it meant that
the simulation, which draws `hub_split_degree` from 3 to 12, could never split a node. Short lists are now sampled
one update in 16. 300 seeds then made 1,314 splits, and passed.

## Measurements

`scripts/bench --partitions 60 --replicas 1`, single runs on a machine whose load average was 40 to 70, so the ratios are
exact and the latencies are not. The runs at scale 0.05 were checked by the oracle, with no wrong answer.

| Scale | Hub's updates/s | Busiest partition over the median: unsplit | Split |
| --- | --- | --- | --- |
| 0.05 | 20,000 | 3.65 | 1.40 (a 10 s run that started 5 s after the stream) |
| 0.05 | 200,000 | 19.5 | 1.28, 1.29 |
| 1 | 20,000 | | 1.29 (12 merchants split) |
| 1 | 200,000 | | 1.21 |

With the split, staleness p99 at 200,000 updates/s was 17 and 74 ms at scale 0.05, and 193 ms at scale 1. The unsplit runs
had 0.3 to 3 s, but they preceded the tombstone fix in [adjacency-layout.md](adjacency-layout.md), so they overstate what
splitting gains. The remaining skew comes from merchants just below the thresholds. Splitting those too would lower the
ratio and add fan-out to more queries; I left it.

At scale 1, `delete_node` of the split hub with 5,028,450 edges was acknowledged in 3.9 ms, against a median of 2.4 ms for a
`noop`. Over the next 70 s, which included the purge, acknowledgements had a p99 of 8 ms and a maximum of 23 ms. The epoch
before the delete still counted all edges, in 154 ms.

## Tests

The partition's model test prepares, cuts over and abandons random nodes whether or not replicas are ready. The
simulation splits nodes under all its faults. `tests/cluster/test_hub_split.py` splits most nodes of a checked load while
leaders and storage nodes are killed, and reads the epochs before the split, after it and after the hub's delete.

## Splitting less

The rules above balanced records between partitions, which mattered when a partition was a process. Now a server applies 15
to 30 partitions in parallel, any core reads any of them, and a window on one list costs O(log degree). A merchant with
10,000 updates/s takes about 1% of a core, yet 5 s of that split it for good.

The defaults are now 16 million edges, or 50,000 updates/s that do not raise the degree. The second condition keeps a skewed
import from splitting by rate. The price is skew: the busiest partition applies 3.6 times the median's records.

Production profile at scale 0.05 on two servers, two runs each, with `hub_split_degree` scaled to 50,000 or out of reach:

| | Edges read per query | Server CPU per query, µs |
| --- | --- | --- |
| Split | 717, 608 | 433, 274 |
| Unsplit | 204, 191 | 291, 278 |

The host was loaded, and saturated in the second runs, so only the edge counts are conclusive.

The limit rose from 64 to 4,096 hubs. Progress reports and the fragment builder used to loop over all hubs, and no longer do. A
cluster with thousands of hubs has not been measured; cutovers still run at five a second.

## The degree at which a hub is split

With totals in long lists, an unsplit hub answers a window from one partition, so `hub_split_degree` rose from 1 to 16
million. On one machine at peak load (production profile, scale 0.25, two alternating runs each), query p99 was 32 and
33 ms without errors. With 1 million it was 71 and 77 ms, and 0.19% and 0.16% of the queries timed out.

## Both costs, once a split could be undone

Hubs are now [merged](hub-merging.md) again. All figures in the rest of this entry are from a host with a load average of 16
to 65.

Unsplit, an update of the hub costs its partition's one writer 2.4 µs on the standard profile and 3.5 µs on the production
profile (`partition-bench --scale 0.25 --hub-owner --hub-share 0.8`). At 200,000 updates/s, staleness p99 was 6.2 s unsplit, on
a saturated host, and 17, 23, 87 and 174 ms in four split runs. So that rate needs the split. A merchant with 10,000 updates/s
takes 3.5% of a core, and one with 5 million edges 1.3% of a full-size partition: neither needs it.

CPU per query in µs, averaged over all merchants, of which only the largest is split (`query-bench --profile production
--scale 0.05 --servers 2`):

| | Unsplit | Split | Split, short fragments with totals |
| --- | --- | --- | --- |
| `merchant_velocity` | 24, 32 | 367 | 58 |
| `merchant_card_testing` | 8, 11 | 11 | 13 |

I had expected the requests to be the cost. It was the totals: a list got them from about 10,000 rows, so a hub of 100,000 edges
lost them by its split, and 27 of 350 `merchant_velocity` queries timed out. Fragments now get them from three blocks, and
none timed out.

`hub_split_updates_per_second` rose from 50,000 to 100,000, a third of what one partition applies. That rate must last 0.5 s
instead of 5 s, and it is sampled every 250 ms instead of every second.

## Thousands of hubs

| With 4,096 split nodes | Before | After |
| --- | --- | --- |
| One lookup, of two per edge record | 85 ns, by binary search | 10 ns, by hash |
| Catalogs for their cutovers | 4,096, at five a second | One; the key orders equal cutovers |

Slicing takes 37 ns per record with 4,096 hubs and 35 ns with one. A replica adopts such a catalog in 0.5 ms. A cluster with
`hub_split_degree` 30 split 4,096 nodes in two catalogs under load, with no wrong answer among 137. At that threshold ordinary
queries fan out, and 2% of them timed out.

## The time to a split

One pass builds the fragments of all prepared hubs. It now tests a bit filter before the hash lookup, and skips the labels and
lists that cannot contain a hub; the skipping alone took it from 97 to 74 ms on a partition of 680,000 nodes and 24 million
half-edges. With 4,096 hubs it took 0.37 s. A full-size partition has ten times the nodes and payments, so about 0.75 s is expected.

The target of one second is missed. At 200,000 updates/s on a hub of a million edges, *prepare* was logged 0.8 to 1.1 s after
the driver's start, and the cutover 1.8 s later with 10 partitions per server, or 3.0 to 3.3 s with 30. The builds share the
background time of a loop, and the hub keeps one such loop busy. Seven helper threads gave 1.9 s and 2.0 to 2.6 s. That gain
was too uncertain on this host, so they were left out; it should be measured on idle machines.
