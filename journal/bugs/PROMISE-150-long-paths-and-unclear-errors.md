# PROMISE-150: long paths take superlinear time, and two errors are unclear

**Found by** model tests of 0.3.0. **The errors are fixed. The time of a path is open: it was profiled, and no fix was tried.**

**Symptom.** Following a path of 8,000 edges took 0.63 s, and one of 800 took 9.5 ms (one run). `5.0` for an `int` was refused as "the float 5". A line of
`ingest` above `max_request_bytes` was refused without its number.

**Cause of the errors.** The shortest text of a whole float has no fraction. The gateway refuses an oversized body unparsed, so its error names no line.

**Fix.** A whole float is quoted with `.0`. `ingest` halves a refused body until it is one line, and then adds that line's number.

**Cause of the time.** No path may repeat an edge, so its row carries the list of its edges. Each step copies that list (`append_edge`), searches it (`prepare_exclusions`) and frees the
old one. With one partition, these were the largest of the server's own functions in a profile. With several, each step to another server also sends the list.

**What a fix needs.** A list that shares its prefix and has an index by node would make the steps on one server constant. It would be a new kind of `Value`, and would not help across
servers. There, a linear time needs the edges of a path to stay on the servers that own them, which no sub-request does today.

**Test.** `test_invalid_event_refuses_whole_request` and `test_ingest_names_the_line_that_exceeds_max_request_bytes`. `test_time_of_a_path_is_proportional_to_its_length` is an expected failure.
