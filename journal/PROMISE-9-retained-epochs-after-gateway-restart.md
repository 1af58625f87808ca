# PROMISE-9: at_epoch expired within the retention on a restarted gateway

**Found in** the project's records (J12), and confirmed by a model tester of histories. **Partly fixed.**

**Cause.** A gateway learns the time, the catalog and the positions of each epoch from a sequencer's history. When `retention_ms` exceeds half of
`max_log_bytes`, the log is trimmed past the horizon, and the history was trimmed with it.

**Fix.** The history keeps the records of trimmed epochs, without their events, until the horizon passes them.

**What remains.** Those records are only in memory. A sequencer that has restarted since the trim lacks them, and so does a gateway that then starts with its feed.
Storing them needs a file beside the snapshot, which is rewritten whole at each trim. That was not attempted.

**Tests.** `NewGatewayGetsRetainedEpochsThatLeftTheLog`. `tests/known_bugs/history/long_retention_restarted_gateway.py` restarts the sequencers too, and shows the rest.

**Cost.** While the retention exceeds its budget, a sequencer holds one record for each retained epoch, as each gateway does, and one more copy of its state.
