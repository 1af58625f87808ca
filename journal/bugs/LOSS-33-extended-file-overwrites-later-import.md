# LOSS-33: an extended file overwrote a later import's edges

**Found by** a model tester of the clients. With the `--first-row-number` that the error suggested, 20 additional
rows of Monday's file replaced 20 of Tuesday's edges.

**Cause.** A requested number skipped the test for overlaps, and the suggestion did not make it either.

**Fix.** A requested range may cover only files that it repeats at their old numbers (see LOSS-44).
Any other overlap needs `--force`, and such a number is no longer suggested.

**Test.** `test_extended_file_does_not_overwrite_a_later_import` in `tests/cluster/imports/test_import_history.py`.

**Cost.** The additional rows must be imported as a file of their own.
