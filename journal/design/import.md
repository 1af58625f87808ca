# Import: two passes over fixed blocks, as an ordinary stream

## Problem

An import must be validated before anything is loaded, resume after an interruption, keep file order
and reach 2 million edges/s, on files as spreadsheets and warehouses save them.

## Options

| Option | Verdict |
| --- | --- |
| A bulk path that writes checkpoints directly | Fastest, but a second way to change the graph, outside the log and its guarantees. |
| A progress file beside the CSV files | Can disagree with the cluster, and needs a writable directory. |
| **A stream named after the contents** | Chosen. The stream's position is the progress, and a replay is already safe. |

The first pass cuts each file into 1 MiB blocks of whole records, and converts them in parallel to
count and hash their events. That gives each block its first `seq`, so the second pass needs no
ordering in the client: each thread converts a block and posts it, and the sequencer holds early
requests. The name hashes the events, so a changed option such as `--timezone` is a different import.
The second pass compares each block's hash, in case a file changed.

A name from the contents alone has a flaw: import A, import B, then A again would skip A and report
success, although B had overwritten it. A finished import is therefore repeated under a new name if
any other stream has written since.

## Reading what people save

The rule is to accept what has one meaning and to refuse the rest with the option that resolves it.

- The delimiter is the one under which the header names a key column. Counting characters would be
  misled by a title row or a one-column file.
- A timestamp without an offset is refused. Assuming UTC would shift every time window silently.
- Decimal commas are not inferred from a semicolon delimiter, because `1.234` is then either number.
- Spaces around a string are data, as in RFC 4180, unless the header is padded too.

A tool that rewrites a sample file in 73 ways gave the clean result for 43. Of the others, 16 were
refused with the line and the cause (`NaN`, a totals row, an undeclared column), 13 changed the data
on purpose and loaded as written, and one differs by specification: quoting every cell turns a null
string into `""`.

## Rows of totals

`Total,,1250` at the end of a node file became a node, because any text is a valid string id. With the
name in the first column, the sum of the `int` ids would have become one too. I had only documented this.

| Option | Verdict |
| --- | --- |
| Test whether the last row's numbers are the sums of their columns | Independent of language, but the rows 1, 2, 3 are then a total, and a count or an average is not. Subtotals are not last. |
| Skip rows with a known label | Loses a merchant named Total without a word. |
| **Refuse a row that starts with a known label and has only numbers after it** | Chosen. `--summary-rows skip` or `load` resolves it. `Total,fuel,2` is data. |

The test reads one row, so blocks stay independent. A total under an unknown label still loads.

## Speed

12 million edges (400,000 integer nodes; id, timestamp and amount) into 8 partitions × 3 replicas on
12 storage nodes, through one gateway, on one quiet 32-core machine: 7.1, 5.9 and 5.7 s, or 1.7 to
2.1 million edges/s. The host withheld CPU during the slowest run. On a loaded machine, validation
took 1.6 s of 7.7 s, and the CPU time was 7 s in the client, 6 s in the gateway and 3 s in each
storage node. Scale 1 and string ids were timed later; see [write-path.md](write-path.md).
