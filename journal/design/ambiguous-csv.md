# CSV cells that are valid but probably wrong

## Problem

Several ordinary files loaded with exit status 0 and a wrong graph. `20240102` was a time in 1970, `PST`
was ignored, every `\N` was the same device, a repeated header was an edge, and a second monthly file
with `--number-rows` overwrote the first.

## Timestamps

Refusing every integer outside 2001 to 2100 would also refuse dates of birth in milliseconds. The rule
instead refuses the ranges that another common unit or a compact date produces, and `%Q` overrides it.
Events keep their old rule, since programs write those.

Abseil's and glibc's parsers both skip `%Z`, read `24` as the year 24 and default missing fields, and
Abseil's `%Y` consumes all of `20240102`. Calling `strptime` piecewise would lose `%I` before `%p`. So the
directives have a scanner of their own, which leaves only month and weekday names to `strptime`. Text of the
format's form with an invalid field does not fall back to ISO 8601: under a mistaken `%Y-%d-%m`, it is the
only evidence of the mistake.

## Ids

Skipping rows with a null marker would lose Namibia, `NA`, so they are refused. My first rule took any
quoted cell as real text, but writers that quote every cell also quote `NULL`. Quotes count only if the
header shows that the writer quotes selectively. Properties keep `NULL` as text, since it merges nothing.

## Row numbers

| Option | Verdict |
| --- | --- |
| A hash of the row | Merges equal payments |
| A hash of the file plus the row number | Needs no state, but ids are no longer 1, 2, ..., and an extended file silently doubles its old rows |
| Query the largest id | Scans every edge, needs the role `read`, and changes during a resumed import |
| **Reserve a range in a stream's name** | Chosen. It is replicated, is in backups, and needs only the role `ingest`. |

Continuing the numbers turns the old failure, overwriting, into a new one: a corrected file would be added
twice. A reservation therefore holds hashes of each file's first and last row, and a match is an error.
A file with both rows changed is taken for a new one.

## Variants

Two samples were rewritten in 131 ways. 75 gave the clean result, 40 were refused with the line and the
cause, 15 changed a value and loaded it as written, and one failed in the comparison script. None was misread.
Of the refused, month names and the Unicode minus sign have one meaning and are now read, and the errors for
`NaN` and Excel's days now name their option.

## Cost

Validating three million edges with string ids on one thread took 1.2 to 1.6 s of CPU, against 0.9 to 1.3 s
with 0.1.0, in four alternating runs on a loaded machine.
