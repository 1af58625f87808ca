# Quantified path patterns

The figures are of code that led to [commit 25a88fa](unreleased-work.md).

## Problem

Scorers wrote `((a)-[t]->(b) WHERE ...){1,3}` and were refused. `[*1..3]` with `all()` cannot relate an edge to the
node that it is reached from, and cannot repeat two hops, such as card, device, card.

Forty probes of Neo4j 5.26 fixed the rules before any code. I had guessed that a predicate inside the group may read
only variables of earlier clauses, as one of its error messages says. It may read any node of the same `MATCH`, even
the far end, and the lists of another group.

## Options

Only the last was built, so there are no timings of the others.

| Option | Drawback |
| --- | --- |
| Unroll into a `UNION` of fixed lengths | No `+` or `*`, and each length repeats the shorter ones' work |
| A loop whose rows carry one list per group variable | Every hop sends all lists, and every analysis of a clause must learn a new kind of predicate |
| One variable-length edge with a longer loop body (kept) | A group variable is computed after the loop, from the list of edges |

## Design

The binder writes each inner predicate as an ordinary predicate of the clause: `all()` over the path, cut into
repetitions. That form is correct without help from the planner, and imports, volatility and clause merging needed no
change. The rule `quantifier_pushdown` moves it into the loop once its outer variables are bound, so switching the rule
off gives a reference result. The loop body is planned like a small `MATCH`, so comparisons reach the adjacency scans.

| Repetition | Search |
| --- | --- |
| One hop, tested only by labels and on its edge | All those of `[*]`: breadth-first, and from both ends |
| One hop with a predicate on a node | Breadth-first if only distinct ends matter; from one end |
| Several hops | Enumerates paths. A shortened walk may use an edge twice, in different positions |

## Evidence

Seeds 0 to 99, with nine in ten `MATCH` clauses quantified and new texts for every seed: 4,000 texts, about 3,200 of
them with a quantifier, and 16,000 queries. 56,376 executions agreed with Neo4j, minimum budgets included, none
disagreed, and Neo4j had no answer for 677. The generator's default share is one in five.

## Left as it is

- A predicate that reads a node which the plan binds later, such as an unkeyed far end, is tested after the loop.
- A plan never starts inside the group, so an index on a property of its first node is not used.
- `SHORTEST k` and `ANY` are refused.
