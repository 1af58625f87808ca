# CRASH-107: a node with room for a hub aborted at each restart

**Found by** a model tester of the core. A hub of 4 million edges with random ids had 174 MiB resident, and its checkpoint's load peaked at 379 to 486 MiB. A copy of the replica aborted its target too.

**Cause.** The indexes of a list were built from an array of all its entries, a copy for the sort, and a hash set of all its neighbours.

**Fix.** They are built in up to 16 passes of about 512,000 rows, each for a range of hashes, times or neighbours. The temporary memory is about 20 MiB up to 8 million edges, and 2.5 bytes per edge above, which the reserve covers.

**Option.** A reservation alone would turn the abort into a wait without end.

**Left.** One code was never divided, so a list whose edges nearly all had one neighbour or one time still took 32 bytes per edge. [CRASH-140](CRASH-140-hub-with-a-frequent-neighbor.md) has the fix.

**Tests.** `test_restart_with_unchanged_limit_loads_hub`, `BulkBuildTest.IndexesOfSeveralPassesAreComplete`.

**Cost.** Each pass reads the list's keys. Lists under 524,288 edges have one pass.
