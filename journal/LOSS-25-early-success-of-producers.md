# LOSS-25: two producers reported success for events that were not saved

**Found by** a model tester of the clients. `ingest` exited with 0 during a stall if its last line repeated an
earlier event. `produce_events.py` exited with 0 for a different, shorter file and sent nothing.

**Cause.** `ingest` waited only for its last line. The example skipped to the last saved line, which a shorter file lacks.

**Fix.** `EventSender` keeps the highest `accepted_seq` of its replies and waits until that is acknowledged. The
example fails if the file ends before the stream does. It also replays the last 100,000 saved events instead of one,
since two files may agree in one line. A difference only in older lines is not detected.

**Tests.** `test_ingest_waits_for_its_highest_seq` and `test_example_producer_refuses_a_different_file` in
`tests/cluster/test_cli_errors.py`.

**Cost.** A restart of the example sends up to 1,000 additional requests.
