# Sliding windows for distinct counts

## Problem

The [index of repeats](distinct-neighbors.md) answers only a window that is open toward the future, without a filter, on a list in
time order. On a merchant with 3.2 million payments it took 0.4 ms, and 1,300 to 1,900 ms with an upper bound, a filter on the
amount, or `p.id <> $payment`.
