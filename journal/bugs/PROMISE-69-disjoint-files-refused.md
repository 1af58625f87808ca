# PROMISE-69: `import --number-rows` refused disjoint files with a few equal rows

**Found by** a model tester of the fix of WRONG-46, of which it was an unreleased regression. The round-robin parts of a table with double charges were refused, and so were
two daily files with 12 equal rows and an empty timestamp column.

**Cause.** Ten shared rows counted as an overlap as soon as the files had a timestamp column.

**Fix.** They must also be a quarter of the rows in the middle half of their range of time, as they are where two exports overlap. At most 256 pairs of files get that test.

**Test.** `test_round_robin_parts_with_double_rows_are_accepted`. **Cost.** 16 more bytes for each sampled row.
