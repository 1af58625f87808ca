# R12: an unknown header or total in a CSV file is stored as data

**Found by** the [test of the input rules](../design/input-rules-test.md). **Open.**

A concatenated header with unknown names, such as `code,title` under `id,name`, becomes a node if all columns are strings. So does a total
under an unknown label, such as `All,3`, if the id is a string. With any other type, the row is an error.

**Why no fix exists.** The file `id,name / a,x / code,title` is also the clean file of the nodes `a` and `code`, and `id,total / a,1 / b,2 / All,3` that of three
nodes. The bytes, the schema and the options are equal, so a reader gives both the same result: refusing one refuses a valid file, with every string
in the place of `code` or `All`. Testing whether the last row is the sum of the others is a heuristic; it refuses the amounts 1, 2 and 3.

**Test.** `test_unknown_header_or_total_is_no_node` in `tests/known_bugs/test_import_inputs.py`, an expected failure.
