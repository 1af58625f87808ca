# CSV: rules in place of guesses about quotes, headers and columns

## Problem

`import` inferred a file's writer from its cells. After several passes each, stray quotes still absorbed rows (LOSS-21), and R's text `"NA"` became null (LOSS-46):
two writers can produce the same bytes. A file without a header also lost its first row, `--column _type=` skipped `type`, and a row with the value `ID` was refused as a header.

## Rules

| Guess | Rule |
| --- | --- |
| A quoted line break is one value unless its lines look like rows | It needs `--quoting`, also in a header or a skipped column. |
| A quoted null marker is null if the other cells are quoted | It needs `--quoted-null` wherever it could be text. |
| The first row is a header if `--column '#N=...'` gives it a key | One of its names must be in use, or it needs `--header` or `--no-header`. |
| Rows above the header are titles | A valid row needs `--skip-titles`. `NL`, `ID`, `US` had loaded as one node, and a sorted file lost the rows before its header. |
| A row with two cells that resemble names is a header | It must consist of names, or have an exact name as its id. Only an exact repetition is skipped. |
| A rule selects every similar column | An exact name excludes similar ones, outer `_` and `-` are significant, and several candidates are an error. |

I first meant to accept a positional header if any cell named a property, but `a-1,phone` is data. Accepting it if it is no valid row would drop a first row
with a bad timestamp. Two exceptions keep existing commands working: the row has exactly the new names, or words in place of all `int` ids.

## What stays

- Spark's escapes are used only if the file is invalid without them, which leaves one reading.
- A single value above a header of several columns is a title, with a note. Spreadsheets save titles so, and a refusal would hit most reports.
- A concatenated header with unknown names in place of the ids, such as `colour,id` below `id,name`, has the form of the row `a-1,id` and loads as data. So do totals under an unknown label.

## Variants

Three samples, one without a header, were rewritten in 167 ways. 99 gave the expected result, 51 were refused with the line and the cause, and 16 changed a value and
loaded it as written. One was misread: without a header, nothing showed that the space in `c-1, c-2` was padding. Such text now needs `--spaces`.
