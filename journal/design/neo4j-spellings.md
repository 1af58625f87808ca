# Further spellings of Neo4j 5

`RETURN a {...} ORDER BY a.score` sorted by the stored node, because the column was named after its text. It is now named `a`, as in Neo4j.

Seven ordinary spellings were refused without being listed as differences. They and `IS Label` and `count(ALL x)` are now rewritten in the parser;
the remaining read syntax is listed as unsupported.

`CASE x WHEN > 5, IS NULL` needs its subject in each test. Copying it doubles the tree at each level of nesting, and evaluates `rand()` again.
Binding it in a comprehension around the whole `CASE` would forbid aggregates in the results. So a small subject is copied, and any other is bound
in a comprehension that computes only the index of the branch.

A timeout reported "after reading 0 edges", since only finished sub-requests return their counts. Any figure there is a lower bound of unknown
quality, so the message no longer has one.

The cases are in `tests/queries/syntax.cases`; 16 of its 18 fail on 0.2.1.
