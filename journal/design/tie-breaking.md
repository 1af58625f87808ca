# Ties that no index changes

## Problem

`RETURN b.x ORDER BY r.w LIMIT 1` returned another row once `x` had an index. A sort broke ties by the
slots that the plan carried through it: `b.x` if a replicated index supplied it early, and otherwise `b`.
Reading the planner showed three more leaks of the plan into the order. An index start on `x IN list`
numbered its rows in list order. A hash join or a start from a pattern predicate could number them in
reply order. Two `collect()` calls sorted by their arguments in the order that filters had loaded them.

## Options

| Option | Assessment |
| --- | --- |
| Evaluate all columns before the sort | Right, but reads one node per edge of a hub instead of ten in all. |
| Always break ties by the nodes that the columns are computed from | Constant memory. It changes the documented order, which is by the rows' values, in every sorted query. |
| Keep the best rows and all that tie with the last, read their columns, and sort again | Equal to the first option's result. It reads one node per tied row. |

The third was chosen, and the others were not built. Each sort now lists its tie-breakers from the query
text: the variables that later clauses use, in the order of their declaration. Columns that precede the
first late column take part in the first sort, so `RETURN a.id, COUNT { ... } ORDER BY a.tier` has no ties.

The first version held all ties, so a sort by a boolean kept about half of its input where 0.1.0 kept ten
rows. Now, once 65,536 ties have arrived and further rounds remain, the gateway runs the second sort's
stage on them and starts the first sort afresh. Ties among groups, which arrive without such rounds, are
still all held.

`tests/queries/row_order_test.cc` compares five layouts and plans, and checks that each page is a slice of
the unlimited result. `id IN list` still follows the order of the list, since no index affects that start.
