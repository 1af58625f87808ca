# PROMISE-72: a valid message of 300 items halted its source (never released)

**Found by.** A model tester of the Kafka source. The tracking of nulls (LOSS-43) caused it.

**Symptom.** `head([i IN value.items WHERE i.currency <> value.currency | i.sku])` exceeded the step limit if it was null. 0.2.0 accepts 10,000 items.

**Cause.** The tracking functions return their argument, and the evaluator charged the size of each result as if it were a copy. So each element cost the size of the message.

**Fix.** Their definitions have `shares_result`, and a call of such a function costs one step.

**Test.** `TrackingCostDoesNotGrowWithTheSizeOfASubject`.

**Cost.** None.
