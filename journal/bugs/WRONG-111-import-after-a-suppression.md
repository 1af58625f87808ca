# WRONG-111: a repeated `import` called rows loaded that a suppression had discarded

**Found by** a model tester of the operator's tools.

**Cause.** `import` assumed that equal stream positions and an equal schema give an equal result. A suppression's deadline passes without an event.

**Fix.** The list of streams says whether the cluster has had a suppression. A finished import is then loaded again as a new run, as after any other write. An interrupted one still continues, and files with a `sum` still need `--run`.

**Test.** `test_repeated_import_loads_a_row_whose_suppression_has_ended`.

**Cost.** In such a cluster, repeating a finished import takes as long as the import.
