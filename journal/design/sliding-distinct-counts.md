# Sliding windows for distinct counts

The windows later moved to [the log of the partial aggregates](vectorized-folds.md#one-log-of-changes).

## Problem

The [index of repeats](distinct-neighbors.md) answers only a window that is open toward the future, without a filter, on a list in
time order. On a merchant with 3.2 million payments it took 0.4 ms, and 1,300 to 1,900 ms with an upper bound, a filter on the
amount, or `p.id <> $payment`.
Beyond 524,288 edges each edge became a row for the gateway.

## Options

Only the last was built; the other figures are estimates.

| Option | Verdict |
| --- | --- |
| An index of repeats per filter | Each write must find the neighbour's newest matching row. It serves no property and no list of small ids. |
| A two-dimensional index of consecutive rows | Any two bounds, but tens of bytes per repeat and several descents per write. |
| A set per subtree | A union costs as much as the distinct values. |
| **A multiset of the window's keys, which each read moves** | 21 to 43 bytes per distinct key, only for counts that are read repeatedly. |

The index of repeats stays: it is built with the list, so its counts are ready after a restart or a failover. An excluded edge is now one
more neighbour that it looks up.

## Design

- A long scan only registers a window, and the writer starts to log the list's changes. The next reads build the multiset together, in
  steps, and a read that times out leaves its work behind. So a query that runs once keeps no multiset.
- A read applies the log up to its epoch, and scans the rows between the old and the new bounds with the ordinary scanner.
- A deleted neighbour's count becomes 0. The log cannot revert that after the bounds have moved, so an older read undoes the
  multiset's own updates to an earlier version, and goes forward from there.
- The writer evaluates no expression. For a filter that is no range it logs a copy of the row, which the next read tests.
- A string above 11 bytes is compared by the keyed 96-bit hash that identifies nodes.

## Spellings

A count from one list is right only if no other row adds values to its group. Behind an edge id that is not known when planning, since
only parallel edges must differ in their ids. The seek therefore tells the next expansion whether it had a second match.

## Measurements

The merchant above, with 957,000 cards; two servers on three busy CPUs. Times in ms, over HTTP; an empty query takes about 0.5. Equal
runs differed by up to 50%. "Before" and the first two reads are CPU time of all servers. Later reads are elapsed time, because the CPU
counter was too coarse for them. "After" still used Abseil's hash map.

| Query | Before | First read; second | Later reads |
| --- | --- | --- | --- |
| Distinct cards, without the last 3 hours | 1,910 | 453; 543 | 0.9 |
| With `p.amount > 200` | 1,351 | 367; 365 | 0.7 |
| Of declined payments | 28 | 62; 40 | 0.5 |
| Of an address with 500,000 edges without ids | 29 | 47; 50 | 0.7 |
| Distinct devices, a string property | 1,784 | 301; 357 | 0.6 |
| With `p.id <> $payment` | 1,687 | | 0.5 |
| The merchant reached through the payment's id | 1,418 | | 0.6 |
| `OPTIONAL MATCH`; `COUNT { ... RETURN DISTINCT c }` | 1,438; 1,400 | | 0.6; 0.6 |
| `WITH DISTINCT c.id`; `size(collect(DISTINCT c))` | 2,988; 10,448 | | 0.6; 0.6 |
| `count(DISTINCT p)` | Out of memory | | 0.7 |
| `percentileCont`, as a histogram of batches | 1,038 | | 142 |
| `p.id IN $ids`; `collect(p.amount)[..3]` | 703; 5,609 | | 0.5; 5 |

Beside 15,000 events/s on that merchant, with late and future times and 37 card deletes/s, the medians of 133 reads were 0.9 ms without a
filter, 1.4 ms for declined payments and 1.6 ms for devices. The last answer of each equalled a row-by-row query at its epoch.

## Failures

- Two reads shared a window if their bounds differed by under 1/64 of its length. A month up to now and a month up to two hours ago then
  moved 250,000 rows back and forth, for 24 ms each. The tolerance now follows each bound's own age.
- Abseil's hash map took 60% of a first read. The multiset now probes linearly, and prefetches the slot itself.
- The writer first logged a removed row after its strings were freed. The random test has too few strings to fill the dictionary, and
  passed.
- A count of distinct values lost the group whose edges all had a null property.

## Left open

- A replica that has not served a filtered count scans for its first two reads.
- A filter or an aggregate over a neighbour's property still takes about 500 ns per edge.
- A percentile still scans, at 44 ns per edge.
- Distinct values on a long list of small ids scan while neighbours are deleted, since nothing locates their rows.
- The windows keep their own log of changes, beside that of the partial aggregates.
