# WRONG-21: a mapping's `datetime()` of a map was the message's time

**Found by.** A model reader of the project's records.

**Symptom.** `datetime(value.at)` stored the Kafka timestamp when the field was `{"timezone": "UTC"}`.

**Cause.** Such a map means the current time. The binder refused it only as a literal.

**Fix.** Each temporal constructor of a mapping checks its argument at run time.

**Test.** `TemporalFunctionOfAMapNeverReadsTheMessageTime`.

**Cost.** None measured.
