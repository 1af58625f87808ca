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

## Open

A split is permanent. A merge could log the fragments' edges page by page, as the
[promotion of an index](replicated-indexes.md) logs values. It is harder in three ways: a partial update can reach the owner
before its edge, the owner must first purge its stale halves, and an edge between two hubs changes partitions.

## The degree at which a hub is split

With totals in long lists, an unsplit hub answers a window from one partition, so `hub_split_degree` rose from 1 to 16
million. On one machine at peak load (production profile, scale 0.25, two alternating runs each), query p99 was 32 and
33 ms without errors. With 1 million it was 71 and 77 ms, and 0.19% and 0.16% of the queries timed out.
