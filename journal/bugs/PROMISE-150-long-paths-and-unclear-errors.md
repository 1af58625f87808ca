# PROMISE-150: long paths take superlinear time, and two errors are unclear

**Found by** model tests of 0.3.0. **Open; no fix was tried.**

**Symptom.** Following a path of 8,000 edges took 0.63 s, and one of 800 took 9.5 ms (one run). `5.0` for an `int` is refused as "the float 5". An oversized line of
`ingest` was reported to be refused without its number; that was not run again.

**Cause.** Not examined.

**Suggested fix.** Profile the expansion at a large depth. Quote a number as it was written, and name the line.

**Test.** `test_time_of_a_path_is_proportional_to_its_length` and `test_error_quotes_a_float_as_it_was_written`, expected failures.
