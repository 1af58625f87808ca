# PROMISE-9: at_epoch expired within the retention on a restarted gateway

**Found in** the project's records (J12), and confirmed by a model tester of histories. **Partly fixed.**

**Cause.** A gateway learns the time, the catalog and the positions of each epoch from a sequencer's history. When `retention_ms` exceeds half of
`max_log_bytes`, the log is trimmed past the horizon, and the history was trimmed with it.

**Fix.** The history keeps the records of trimmed epochs, without their events, until the horizon passes them.

**Second fix.** Those records were only in memory, so a restart of the leader lost them. Now each trim past the horizon first writes them to a file `history-EPOCH`, with the previous value of
each position and key that they change. A start applies the files backwards from the snapshot, while their chain hashes connect. So no file repeats the whole state, and each is removed
on its own once the horizon passes it. A failure to write or read one only leaves the old symptom.

**What remains.** A snapshot from the leader does not carry the files, so a sequencer that received one lacks the epochs before it. Sending them needs a new message, which was not attempted.
The files also yield to the limits on disk space and memory in docs/resource-limits.md.

**Tests.** `HorizonTest` in `src/sequencer/log/epochs_test.cc`, and `tests/cluster/test_trimmed_history.py`, which fails without the second fix.
`tests/known_bugs/test_long_retention.py` shows the rest.

**Cost.** While the retention exceeds its budget, a sequencer holds one record for each retained epoch, as each gateway does, and one more copy of its state. It also stores those records,
encodes them on its event loop at each trim, and reads them at start-up. None of that was timed.
