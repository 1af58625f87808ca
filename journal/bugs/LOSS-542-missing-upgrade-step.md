# LOSS-542: no upgrade step named the messages that WRONG-92's fix makes invalid

**Found by** a model tester of the upgrade steps.

**Symptom.** A Debezium source of 0.3.0 read an integer array in a `when`. After the upgrade, an update with that array's placeholder was invalid, so the source halted, or with `"skip"` put the whole message into the quarantine.

**Cause.** 0.3.0 evaluated the condition on the placeholder as if it were the array. The condition's true value is unknown, so the message is invalid by design, as it already was for text arrays.

**Fix.** The changelog has the step: set `REPLICA IDENTITY FULL` first, or remove the read. The code is unchanged, and there is no new test.
