# LOSS-35: a corrupt base offset made a source skip messages

**Found by.** A model tester of the clients and connectors.

**Symptom.** With one flipped bit in a segment file, a fresh source had 136 of 200 messages.

**Cause.** Kafka's checksum does not cover a batch's offset. The source accepted the gap, and dropped the
lower offsets that followed.

**Fix.** Every gap needs proof (LOSS-15), and an offset that goes backwards ends the session.

**Test.** `test_corrupt_base_offset_skips_nothing`.

**Cost.** That of LOSS-15.
