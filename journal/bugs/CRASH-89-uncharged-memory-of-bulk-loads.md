# CRASH-89: uncharged memory aborts servers during a bulk load or a restart

**Found by** a model tester of durability. **Open; no fix was tried.**

**Symptom.** Under `RLIMIT_DATA`, `std::bad_alloc` ended a gateway of 256 to 768 MiB that loaded 2.5 million edges without properties into 2 partitions; the peers of a
storage node that returned during a load which did not fit; and a node that restarted with just enough memory for its first checkpoint.

**Cause.** A run reserves 6 times its body, but `RunPacker` keeps 16 bytes for each field of each half-edge. `serve_run_repair` reads and encodes 8 MiB without a charge.
`CheckpointLoad` reads up to three steps ahead without one.

**Suggested fix.** Reserve by the counts of rows and fields, and before each read. Serve one repair at a time.

**Test.** `test_bulk_load_of_short_rows_does_not_abort_the_gateway`, an expected failure. The other two forms take 35 and 70 s, have no test, and were not run again after
the fixes of CRASH-88 and CRASH-109.
