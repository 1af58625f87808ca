# LOSS-14: a truncation before a partition's first message went unnoticed

**Found by.** A model tester of the Kafka source.

**Symptom.** A source started at offset 100 with `"latest"`. After an unclean election, it applied 30 of 80
new messages.

**Cause.** Only a message that the source had read gave a position an anchor.

**Fix.** A partition without an anchor is fetched from up to 64 offsets earlier, and the last message before
the position becomes its anchor. It is saved with the position, or by a heartbeat if the position is from
0.1.0.

**Open.** A truncation before the first connection cannot be detected for offsets of 0.1.0, which record
nothing about their log. A position behind over 64 offsets of aborted messages gets no anchor.

**Test.** `test_truncation_before_the_first_message_halts`.

**Cost.** Up to 64 more messages are fetched for such a partition.
