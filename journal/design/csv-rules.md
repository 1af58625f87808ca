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

## Every case

| Aspect | Accepted as it is | Needs an option |
| --- | --- | --- |
| Files | Plain or gzip. A directory stands for its files in name order, except those that start with `_` or `.`. An empty file is skipped, unless all are. A directory inside it, or data after the gzip stream, is an error. | |
| Encoding | UTF-8; UTF-8 or UTF-16 with a byte order mark | `--encoding cards.csv=windows-1252` for one file, directory, label or type; `'*=windows-1252'` for all. The name alone suffices if the command has one file or directory. |
| Line ends | LF, CRLF, CR | |
| Delimiter | Comma, semicolon, tab or `\|`, as in the header; Excel's `sep=` line | `--delimiter` for another, or if a first row without known names has two of them |
| Rows | Empty rows and empty trailing cells are ignored. A short row is an error. At most 16 MiB each. | |
| Null | An empty cell, which also clears a stored value. `NULL`, `\N` and `""` too, except in a `string` column. | `--null NA` |
| `string` | `NULL` and `""` are text. Spaces around a value are kept, unless the header has such spaces too. | `\N`: `--null '\N'` or `--literal-text`. Such spaces without a header: `--spaces keep` or `trim`. |
| `int` | `12`, `+12`, `12.0` | |
| `float` | `1.5`, `-2e3` | `--decimal-comma` |
| `bool` | `true`, `t`, `yes`, `y`, `1`, `1.0` and their opposites, in any case | |

A quote inside a quoted cell is written `""`. Spark's `\"` and `\\` are read too, if the first MiB of the file, or of
another part in its directory, is valid only with them.

| In quotes | Is an error without |
| --- | --- |
| A line break | `--quoting csv` if the cell is one value; `--quoting none` if quotes are ordinary text, as in the tab-separated dumps of PostgreSQL, MySQL and Hive |
| A `--null` text in a `string` column | `--quoted-null text` or `--quoted-null null` |
| `\\`, in a file without Spark's escapes | `--backslash-escapes` if it is one backslash; `--quoting csv` if it is two. A quoted `""` or single backslash in that file or directory proves two. Beside a file with Spark's escapes, import the file by itself. |

Neo4j's `:ID`, `:START_ID`, `:END_ID`, `:IGNORE`, scalar types such as `visits:int`, `{timezone:...}` and `{id-type:...}`
are accepted. A `:LABEL` or `:TYPE` cell must name the file's label or type. An id space such as `:ID(Card)` needs
`--column` if it names another label, or is a label's second one.

| Row | Treatment |
| --- | --- |
| Up to 20 titles above the header | Skipped with a note. One with the header's columns and valid node ids needs `--skip-titles`, unless its only value is text and the file has several columns. |
| The dashes below the header in Markdown or psql output | Skipped |
| An exact repetition of a header of several columns, with its titles, `sep=` line or byte order mark | Skipped |
| What may be another header: it names the id columns, and has only column names or an exact one as an id. What may be another title above a repeated header. Other lines of dashes. | An error |
| `Total`, `Subtotal`, `Sum`, a common translation or psql's `(3 rows)`, followed by only numbers and empty cells | An error without `--summary-rows skip` or `load`. Under any other label, such a row is data. |

`--literal-rows` reads all headers, titles and dashes below the first header as data. `--literal-text` does so too, except for exact repetitions of the header.

An id is never empty. A missing or rounded id would merge unrelated nodes, so these are errors in `id`, `from` and `to`,
unless `--literal-text` is given. Lost leading zeros cannot be detected.

| Kind | Examples | Also accepted in quotes |
| --- | --- | --- |
| A null marker | `\N`, `NULL`, `None`, `NaN`, `NA`, `#N/A`, `-`, only spaces | With `--quoted-null text` |
| A number that was converted to a float | `4.11111E+15`, `12345.0` | If the header has an unquoted name |

- The id is a 63-bit hash of the endpoints and those columns' parsed values. `""` equals an empty cell. The columns are hashed in the order of their names,
  so their positions matter only if they have no name.
- A column need not be a property; it is then hashed as text, and not stored. At least one must have a value.
- Two rows of one command with equal endpoints and key are an error that names both lines. If they are different edges, add an `id` column.
  The check takes 8 bytes per row: up to half of the available memory, and beyond that a file in `$TMPDIR` or `/var/tmp`.

| Spelling | Option |
| --- | --- |
| ISO 8601 with an offset; `2027-01-06 09:30:00 UTC`, `... +00`, `... -0800`, `...+01:00[Europe/Paris]` | None |
| Milliseconds since 1970, also as `1704164645123.0` | None, unless the number may mean something else: it is within 10^10 of 0 (but not 0), reads as a time such as `202401020304`, or falls in the years 2286 to 9998. Then `--timestamp-format %Q`. |
| Without an offset: `2027-01-06`, `6 Jan 2027 09:30` | `--timezone UTC`, `+01:00` or `Europe/Berlin` |
| Seconds since 1970 | `--timestamp-format %s` |
| Excel's days since 1900, such as `45293.5` | `--timestamp-format excel`, with `--timezone`; rounded to seconds |
| Others, such as `20240102` | `--timestamp-format '%Y%m%d'` |

`--timestamp-format` may repeat, and `COLUMN=FORMAT` limits it to one column. Text that has the form of
no format is read as without the option. A zone that a format spells out, as in `%FT%TZ`, takes precedence over
`--timezone`. Any other literal text is an error, since it may be an unknown spelling of a zone. The exceptions are punctuation,
zeros as in `%T.000`, and a few words such as `T`, `at` and `年`. Enclose text that is no zone in `%{` and `%}`, as in `%F %{kl.%} %R`.
