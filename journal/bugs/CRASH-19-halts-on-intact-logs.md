# CRASH-19: a source halted on an intact log

**Found by.** A model tester of the Kafka source.

**Symptom.** One answer of a deposed leader halted a source for good. So did the first commit marker of a
compacted topic, and two invalid messages after nine isolated ones.

**Cause.** A refused offset was stored as a truncation and never checked again. A marker could not be told
from a compacted message. The count of trailing invalid messages was guessed from the quarantine's offsets.

**Fix.** A session confirms the leaders first (WRONG-1), and a `PUT` clears a stored truncation if the
anchor's hash and leader epoch match. Markers are read (LOSS-15). The counts are saved, and reset by clearing
the quarantine (WRONG-14).

**Test.** `test_put_resumes_once_the_log_is_intact_again`,
`test_markers_and_aborted_messages_pass_on_a_compacted_topic`,
`test_only_consecutive_invalid_messages_since_a_clear_count`. `test_transactions` expected the halt without
the permission `DescribeConfigs`, and now expects all offsets.

**Cost.** Those of WRONG-1 and LOSS-15.
