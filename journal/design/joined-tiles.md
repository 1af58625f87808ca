# Joined tiles, and windows for medium lists

## Problem

A checkout took 2.1 to 2.6 ms of CPU beside 250,000 events/s, and 0.9 ms on a tiny graph without events. The target is 0.5 ms.

All figures below are single runs on 10 CPUs of a busy machine: the checkout profile at scale 0.25, 12 partitions, one replica on two servers with three workers each,
2,000 checkouts/s and 150,000 events/s. A replica then applies 75 events per checkout that it serves, as with three replicas at 10,000 checkouts/s beside peak ingestion.
They are µs per checkout, from 6 s of call-graph samples after 28 s of load.

| Suspect | Finding at `c94d669c` |
| --- | --- |
| Applying logged changes to tiles, once per shape | 149 µs, about 1 µs per change. Evaluating the row was a tenth of that. Most of it was cache misses: the log entry, its row, and a search and an aggregate on each level of the tree. |
| Distinct neighbours of lists below 16,384 edges | 81 µs, for 2,000 edges per checkout |
| Scanned merchants of medium size | 42 µs to evaluate them and the ends of the windows, about 900 rows. By an estimate, lists get tiles at about the length where those and their changes cost as much as a scan. |
| Reads behind the tiles' epoch | 6 µs. In overload, with 100,000 events/s and a median latency of 63 ms, 11 µs. So this does not make overload feed itself at these rates. |

## Options

| Option | Verdict |
| --- | --- |
| Evaluate the logged rows column by column, or once for all shapes | Not built: it saves only the evaluation, and none of the misses in the trees. |
| One running aggregate per window, with tiles only for its ends | Not built. It needs the subtraction of aggregates, which `min` and `max` lack. |
| **Join the tiles that reads take whole** | The middle of a window becomes a few tiles of up to 256 blocks, which stay in the cache during a replay. |
| An index of repeats from 4,096 edges | Not built: the writer of every replica would pay for each edge, also of lists that nobody reads. |
| **Sliding windows from 4,096 edges** | Such lists already have a log for their tiles. By the distribution, they have three quarters of the scanned edges, and their windows take about 2 bytes per edge of the graph. |

## Design

A change may join its tile with the next sibling. A read that cannot merge a joined tile erases it and builds small ones again. Three rules bound that waste:

- A tile that a read has scanned, and the last one of the list, are never joined.
- A join needs one change per 256 rows. The first version joined at every change: 20 neighbouring deletes then made the next read rebuild 2,000 rows, and a cost test failed.
- After a joined tile is erased, joins pause for one change per 16 of its rows.

A log entry holds a row of up to 64 bytes inline, the search for the first change starts at the log's end, and decoding assigns cells instead of appending them.
A multiset has one hash table up to 20,000 keys, instead of 256.

## What each change gains

The machine was quieter during the last run: the unchanged coordinator took 307, 314 and 239 µs. So the figures in parentheses are scaled by 1.3.

| Part | `c94d669c` | Inline log, medium windows | Also joined tiles |
| --- | --- | --- | --- |
| Applying changes to tiles | 149 | 117 | 75 (97) |
| Merging and building tiles | 44 | 44 | 20 (26) |
| Distinct counts | 109 | 65 | 46 (60) |
| The writer's appends to the log | 40 | 35 | 27 (35) |
| All sub-requests | 1,062 | 1,016 | 729 (948) |

So the inline log gains about 35 µs, medium windows 45 and joins 40: a tenth of the storage side. An earlier pair on four overloaded CPUs had suggested a quarter.

## The final profile

The last run, as the query statistics report it. Its workers took 1,636 µs in all.

| Query | µs | Edges | Query | µs | Edges |
| --- | --- | --- | --- | --- | --- |
| `ring_merchants` | 306 | 407 | `risky_neighbours` | 40 | 87 |
| `merchant_settled` | 89 | 264 | `merchant_monthly_cards` | 38 | 582 |
| `merchant_velocity` | 88 | 649 | `merchant_card_testing` | 31 | 3 |
| `merchant_small_declines` | 78 | 544 | `device_velocity` | 29 | 38 |
| `mule_chain` | 69 | 96 | `card_spending` | 25 | 146 |
| `card_history` | 66 | 10 | `merchant_distinct_cards` | 19 | 113 |
| `linked_accounts` | 56 | 90 | `owner_outflow` | 18 | 3 |
| `shared_flagged_device` | 47 | 53 | `pair_history` | 14 | 2 |

| Part | µs |
| --- | --- |
| Folds: scans, tiles and their changes | 222 |
| Distinct counts | 46 |
| The rest of the sub-requests: short lists, replicated properties, groups, and most of the 112 µs of spinning on latches | 461 |
| The coordinator's execution | 239 |
| Everything else: kernel, TLS, HTTP, admission and dispatch | 668 |

A partition here is written five times as often as one of 60, which inflates the spinning.

## Not reached

- **500 µs.** The merchant's features are now a third of the queries' time. Apart from the spinning and the kernel's wake-ups, no function has 3% of the workers' samples.
- **`ring_merchants` is the largest query and sets the p99**: 19 ms, against 8 for a query of one round. It reads about a hundred lists of cards, most of which have no edge in its window.
  Over a third of its storage time is spent waiting for their nodes and blocks, all of which the checksum reads. Testing only a block's last row would skip the checksum. The newest time
  in the node's record would be safe, but the record has no spare bits, and every writer and loader would have to maintain it.
- The CPU time was not attributed to the merchants' sizes by measurement, only to the paths that those sizes take.

## The features of a fraud scorer

The 26 features on 5.7 million rows, for random payments, so that large merchants, devices and addresses are frequent. One client, no events:

| | Median, ms | p99, ms |
| --- | --- | --- |
| One HTTP request | 1.0 | 5.9 |
| 26 statements in a Bolt transaction of the Python driver, on an overloaded machine | 22 | 41 |

The request took 775 µs of server CPU. Two features that expand every card of a device or an address took 238 and 159 µs, a ring search 148, a cycle test 65, and each of the others at most 23.
The two run at about 0.5 µs per list, on the path of `ring_merchants`. Its profile showed that each block cleared its selection of rows before copying it (1%), which is fixed, and
a cache miss for the word that is read past the end of a tiny block (4%).

## Tests

`EqualPlainScansInRandomHistories` fails if a join drops the ranges of a tile. 200 further histories had no wrong answer; one group of eight had 19 fast answers with an excluded edge, where the test expects over 20.
A multiset that lost its counts when it got its shards survived all tests of distinct counts, so it has a test of its own.
