# WRONG-21: a mapping's `datetime()` of a map was the message's time

**Found by.** A model reader of the project's records.

**Symptom.** `datetime(value.at)` stored the Kafka timestamp when the field was `{"timezone": "UTC"}`.

**Cause.** Such a map means the current time. The binder refused it only as a literal.

**Fix.** Each temporal constructor of a mapping checks its argument at run time.

**Test.** `TemporalFunctionOfAMapNeverReadsTheMessageTime` and `test_datetime_of_a_map_is_never_the_message_time`.

**Second check.** The first reproduction sends only `{"timezone": "UTC"}` and `{}`, and then waits for a fresh epoch, which
never comes. A model that did not write the fix judged that right: both messages are quarantined, and a source whose
topic has had only invalid messages is not fresh. The unit test was less strict, since it omitted `{}` and the stored
value. The cluster test sends both messages, expects the refusal, and reads the graph after a valid third one.

**Cost.** None measured.
