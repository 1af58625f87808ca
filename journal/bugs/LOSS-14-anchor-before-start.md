# LOSS-14: a truncation before a partition's first message went unnoticed

**Found by.** A model tester of the Kafka source.

**Symptom.** A source started at offset 100 with `"latest"`. After an unclean election, it applied 30 of 80
new messages.

**Cause.** Only a message that the source had read gave a position an anchor.

**Fix.** A partition without an anchor is fetched from up to 64 offsets earlier, and the last message before
the position becomes its anchor. If those are all aborted, the search repeats at 16 times the distance. It is saved with the position, or by a heartbeat if the position is from
0.1.0.

**Impossible.** A truncation before the first connection cannot be detected for offsets of 0.1.0. They record
nothing about their log, so a log that was truncated and has grown again looks like an intact one.

**Test.** `test_truncation_before_the_first_message_halts` and `test_truncation_behind_aborted_messages_halts`.

**Cost.** Such a partition fetches 64 more messages, or up to 16 times the aborted ones before its position.
