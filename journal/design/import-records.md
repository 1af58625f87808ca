# What a cluster remembers of imported files

## Problem

An import knew earlier ones only by the fingerprint of all its events. A schema change or another option changed the fingerprint and the derived ids, so the
same file doubled its edges ([WRONG-97](../bugs/WRONG-97-key-depends-on-schema.md)) or added to a sum again ([WRONG-98](../bugs/WRONG-98-unchanged-file-adds-again.md)).
Edges that 0.3.0 stored must keep their ids, so the hash could not simply change.

## Ids

| Option | Verdict |
| --- | --- |
| Hash each cell's text | Independent of the schema and the options, but changes the ids of 0.3.0, and a file that is saved again gets new ones |
| Hash a text that looks like a time or a number as that value | A heuristic, which merges the references `007` and `7`. A corrected zone still changes the value. |
| Delete the old id beside each upsert | Loses the properties of other writers, and needs the old options |
| **Record each column's type, and each file's checksum of ids** | Chosen. The hash is unchanged. |

## Sums

Skipping a recorded file would suit a growing directory, but would silently drop a corrected option's effect on its other columns. So the command is refused.
A file is its decompressed bytes, not its ids and amounts, since two days may have the same ones. The `COLUMN=VALUE` directories of its path count too. So does a recorded file that is a [prefix](../bugs/R13-key-of-two-shards.md#files-that-add-to-a-sum-again) of the new one.

A run's records, not its name, tell [equal events of two days](../bugs/LOSS-460-equal-rows-of-two-days.md) apart, so that [concurrent attempts](../bugs/WRONG-561-concurrent-summed-attempts.md) share a stream.

## Where the records are

They are names of streams, as the runs are: the role `ingest` can read and write them, a backup keeps them, and no server changed. Streams never expire, so a name holds up to 24 hashes.
Through the log they precede the rows, and a sum's record counts once its run has an event. After a bulk load they follow the commit, and the last one says that they are complete.
`import --from` copies them from the manifest.

## Graphs of 0.3.0

New runs through the log end in `-v3`. A bulk load keeps `-v2`, so that suffix without a completion record shows an import without records, by 0.3.0 or by a killed command.
While one exists, a summed file without a record needs `--run` ([WRONG-115](../bugs/WRONG-115-sum-without-a-record.md)). The records also make 0.3.0 ask for `--run` or `--new-rows` after a rollback.
The fingerprints of 0.3.0 are the only evidence, so the import computes those that it could have made:

- of each summed file alone, and of each prefix of the files;
- with its text for Parquet decimals and timestamps. If that matches no run, the user must choose between `--legacy-ids` and `--exact-ids`, once for each label or edge type. The same choice is required [beside streams and shards](../bugs/WRONG-162-unseen-decimal-ids.md);
- under the schemas before a key column was added or dropped, while that column has no record.

With the release binary, a cluster was loaded, a key column was added to one type and dropped from another, and the new build repeated each command twice: no count or sum changed.

## Not detected

- A changed file that overlaps an earlier one, under a corrected `--timezone`. Files from different zones are valid input.
- Other ids from another option for a file that only 0.3.0 has imported, and its other files after [some additions of a property](../bugs/WRONG-119-key-type-of-the-last-release.md).
- Two different commands that start at the same time with one file.

## Cost

CPU seconds of `import` for a bulk load of 5 million edges with six columns, written by DuckDB. Four threads on a busy machine, three alternating runs; the noise exceeds most differences.
In a profile of the CSV's validation with `--id-from`, the check of spellings takes 0.7%.

| Input | 0.3.0 | With exact values and records |
| --- | --- | --- |
| CSV, 326 MB | 22.7, 23.1, 25.6 | 20.7, 21.7, 23.3 |
| CSV with `--id-from` | 24.8, 27.6, 30.1 | 27.7, 34.6, 36.2 |
| Parquet, 128 MB | 14.5, 17.6, 19.4 | 14.3, 15.8, 19.8 |
| Parquet with `--id-from` | 14.6, 16.9, 17.2 | 12.9, 13.6, 18.7 |
