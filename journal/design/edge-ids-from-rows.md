# An edge's id comes from its row

## Problem

`--number-rows` made a row's position its identity, so `import` had to guess whether two files were versions of each other.
The guess grew to 1,868 lines and left eight known bugs. With one row removed and one inserted, a file of 1,000 rows gave 1,799 edges.

## The id

| Option | Verdict |
| --- | --- |
| Only `id` columns | Exact, but a file with a composite or textual key would have to be rewritten |
| A hash of the whole row | Merges equal payments, and a correction adds an edge |
| **A hash of the columns that the user names** | Chosen. Equal keys are an error within a command, and an upsert across commands. |

The id is XXH3-64, shifted right by one bit, of `from`, `to` and the key's values in the order of their normalized names. A value is encoded as
`LENGTH:TEXT`, null as `-`, and a timestamp as its milliseconds. The encoding has no types, so a column of plain integers can
later become an `int` property without changing the ids. Since the endpoints are always included, naming them changes nothing.

Repeated rows with an `id` column stay upserts in file order, as documented; merge rules depend on that.

AMLSim's sample has 551 rows that occur more than once, so no key identifies its edges. It now needs an `id` column.

## Finding duplicates

| Option | Bytes per row | Verdict |
| --- | --- | --- |
| A map from a 128-bit digest to the line | At least 24 | Random access, so it cannot spill to disk |
| A Bloom filter | About 2 | Must be sized before the rows are counted, and its false positives make every large import read its files again |
| **64-bit hashes in 256 buckets, each sorted by itself** | 8 | Chosen. Appends and reads are sequential. |

Only if a hash repeats are the files read again, to compare 128-bit digests and find the lines. The digest covers the final id, so
different keys whose ids collide within a command are refused too. That pass keeps at most 262,144 hashes; with more duplicates, the reported pair need not be the first.

Validating 30 million rows on four threads peaked at 293 MiB, against 87 MiB with an `id` column. The same file given twice was refused within 614 MiB.

## Earlier releases

Numbered edges cannot be matched with rows without the deleted guesses, so `--new-rows` makes the user state that there are none. New streams end in
`-v2`, which tells them from those of earlier releases. After a rollback, 0.2.1 takes such a stream for a live one and asks for `--force`.
A recovery that lost the streams proves nothing about earlier imports, so it needs `--new-rows` too.
