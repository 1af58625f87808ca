# Rounding once

## Problem

`avg` of three 0.1 was 0.10000000000000002, since the exact sum was rounded before the division.
`duration('PT1H') * 0.3` had 17 minutes. The same kind of fault was in `stDev` (overflow of the squares,
integers above 2^53), `percentileDisc` (0.07 * 100 exceeds 7), `percentileCont`, sums near the largest
float, sums of durations and `toInteger('9007199254740993.5')`.

## Options

| Option | Outcome |
| --- | --- |
| Wider floats | Rejected. Durations already used `long double`, which caused the 17: the float 0.3 is below 3/10, and the extra bits kept that. |
| Exact rationals, rounded once | Chosen, with Boost.Multiprecision. Sums still accumulate as floats without error, and only the final division uses rationals. |

Exactness alone does not fix durations either: 10 days times the float 0.3 is just below 3 days. A
factor or a percentile therefore counts as the shortest decimal that prints as that float, and a
fractional product is rounded to nanoseconds before it is split into months, days and seconds.
Aggregated values count as the binary numbers that they are.

`avg` and `stDev` of 3,000 random lists, with 64-bit integers and floats from 1e-320 to 1e307, equalled the
results of Python's `fractions` and `statistics` in every bit.

On a shared machine, three runs of a query with `stDev` of 500,000 floats took 71 to 88 ms before and
99 to 152 ms after. With `avg` of 100,000 groups they took 146 to 161 ms before and 167 to 183 ms after.
