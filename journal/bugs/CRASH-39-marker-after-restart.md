# CRASH-39: large transactions halted a source as compacted (never released)

**Found by.** A model tester of the fix of LOSS-15.

**Symptom.** With 12,000 messages in each committed transaction, 5 of 5 sources halted at a commit marker of
an intact log.

**Cause.** The scan of gaps sees a marker as a change of librdkafka's position. Before a restart it drains its
queue, which could move the position behind the very marker to verify.

**Fix.** Only a new client's scan proves that a record is missing. The scan also reads on for up to 100,000
offsets instead of 10,000, so it restarts less often.

**Test.** `test_distant_marker_passes`.

**Cost.** A new connection in that case, and before each such halt.
