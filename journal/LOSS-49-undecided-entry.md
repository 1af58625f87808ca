# LOSS-49: a renamed field disabled one entry of a mapping silently

**Found by.** A model tester of the fix of LOSS-19, as a lead.

**Symptom.** After a renaming, one entry's `when` was null for every message. Another entry matched, so nothing reported it.

**Cause.** Only a message that matches no entry is invalid.

**Fix.** The source saves an anomaly once a missing field has made a condition null 200 times in a row.

**Rejected.** Making each such message invalid would halt every topic with several kinds of message whose mapping has no guards.

**Test.** `test_renamed_field_of_one_entry_is_reported`.

**Cost.** An unguarded field that few messages have is reported too. The skipped events are not applied later.
