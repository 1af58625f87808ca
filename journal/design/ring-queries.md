# Ring queries and planner estimates without cliffs

## Problem

Equivalent questions differed in cost by up to 400 times. The times below are the best of three on a busy machine, on one server with four partitions:
200,000 cards, 10,000 flagged accounts, one merchant with 200,000 payments and one with 10,000. The counts are exact. Each row depends on one change only.

| Query | Before | After | Change |
| --- | --- | --- | --- |
| `min(length(p))` to any flagged account within 5 hops | 616 ms; 692,505 edges | 1.4 ms; 166 edges | One search |
| The paths to all of them | 618 ms; 692,505 edges | 1.5 ms; 491 edges | One search |
| The paths to three given accounts, within 8 hops | 602 edges, 6 rounds | 453 edges, 7 rounds | One search |
| An hour of a hub's payments by cards with an indexed `risk > 0.5` | 18 ms; 82,859 nodes | 0.7 ms; 128 nodes | Staged estimate |
| `EXISTS` or `LIMIT 3` of the same, without a window | 18 ms | 0.7, 0.8 ms | Staged estimate |
| The three latest payments by cards with `risk > 0.9` | 22 ms | 1.5 ms | Staged estimate |
| All 10,000 payments of the smaller merchant | 20 ms | 2.8 ms | Staged estimate |
| `STARTS WITH` behind 34 common bytes | 29 ms | 0.5 ms | Text directory |
| `WITH ... WHERE 1 = 2` behind a hub | 200,000 edges | 0 edges | Early filter |

With the index hidden by `risk + 0`, the four estimated queries take 0.4, 0.4, 0.4 and 2.3 ms. So the estimate still adds 0.3 to 1.1 ms, in three rounds.

## One search for many targets

A `shortestPath` with an unbound end listed that end's nodes, and ran one search for each. These options were compared by reasoning; only the last was built.

| Option | Outcome |
| --- | --- |
| Search from the source only, and test each node | Rejected: with three targets it reads the whole ball that a search from both ends avoids. |
| Keep the source's side in a cache that rows share | Rejected: which path a row gets would depend on the order of the rows. |
| One backward search from all targets together | Rejected: it finds the nearest, but not a path to each. |
| One forward side, and one backward side for each target that is not found yet; the smaller sum of frontiers advances | Chosen. A pair is the case of one target, so there is one search loop. |

Targets are found in order of distance, so `min(length(p))` and `ORDER BY length(p) LIMIT n` end the search, after the ties. Listing a million targets would cost more than
finding the nearest. So from 1,024 targets the search first tests the nodes that it reaches, and lists the targets only once its frontier exceeds 4,096 nodes or 65,536 edges of hubs.
A predicate on the whole path, or a second pending pattern, keeps the search per target.

## The estimate of an index start

It counted up to 50,000 entries whenever a start node had over 8,192 edges, although a window or a limit often made the hub cheap. Now each stage runs only if the earlier ones have not decided:

1. Fewer than 128 entries: the index.
2. Fewer than 512 edges satisfy the edge's predicates: the hub.
3. Of those first 512 edges, a quarter lead to a node that the index would yield, or four if the query stops early: the hub.
4. Count the entries, up to 10,000 for a degree of at most 40,000, and otherwise up to 50,000.

A fixed small limit for `EXISTS` was rejected: without a match it scans the whole hub, where 14,000 index entries would do.

## Strings with a common prefix

An index key has a string's first 8 bytes and its hash, and is also the cursor by which another replica continues a scan.

| Option | Outcome |
| --- | --- |
| Order the keys by the whole text | Rejected: the cursor has 32 bytes, and 0.2.1 must be able to continue it. |
| A second ordered map of all long strings | Rejected: about 100 bytes more for each UUID, which 8 bytes already tell apart. |
| That map only for strings that share their first 8 bytes with another | Chosen. A range selects hashes from it, and the scan and its cursor are unchanged. |

The first string of such a bucket is never listed, because the index no longer has its text; every range in the bucket reads its entries. Above 4,096 matching texts in a partition,
a scan reads the whole bucket. Strings are no longer sorted before they are inserted at a restart; that cost was not measured.

## Left as it is

- `collect(c.id)[..3]` on a hub reads all edges (12 ms), because the list's order must not depend on the layout.
- `[*..4]` between two cards of one hub reads the hub's list twice (300 ms), to find parallel edges.
