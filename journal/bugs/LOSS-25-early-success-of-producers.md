# LOSS-25: two producers reported success for events that were not saved

**Found by** a model tester of the clients. `ingest` exited with 0 during a stall if its last line repeated an
earlier event. `produce_events.py` exited with 0 for a different, shorter file and sent nothing.

**Cause.** `ingest` waited only for its last line. The example skipped to the last saved line, which a shorter file lacks.

**Fix.** `EventSender` keeps the highest `accepted_seq` of its replies and waits until that is acknowledged. The
example fails if the file ends before the stream does. It saves the digest of each 100,000 lines in the name of a stream,
compares the file with these digests, and replays every line that has none, so that the cluster compares it.

**Rejected.** Replaying only the last 100,000 lines missed earlier differences. Replaying all lines without digests misses them
beyond the cluster's window of about a million events (LOSS-24). That limit still applies, once, to a stream that another program wrote.

**Tests.** `test_ingest_waits_for_its_highest_seq` and `test_example_producer_refuses_a_different_file` in
`tests/cluster/cli/test_cli_errors.py`; `tests/cluster/test_example_producer.py`.

**Cost.** A restart of the example sends up to 1,000 additional requests, and parses the whole file. It creates one stream per
100,000 lines, and needs a gateway of 0.2.1 for such a file.

**Regression.** The example first read a whole segment before it sent any of it, which stalled a pipe. It now sends each batch as it is read
(`test_batches_of_an_open_pipe_are_sent`).
