# PROMISE-53: the tracking of a null exceeded a mapping's step limit

**Found by.** A model tester of the fix of LOSS-43, as a lead.

**Symptom.** A null from a list comprehension over 9,000 elements made a message invalid that 0.2.0 accepts.

**Cause.** The second evaluation, which finds out why a value is null, shared the steps of the first.

**Fix.** It is an expression of its own, with a separate limit of 16 times as many steps.

**Test.** `TrackingOfANullDoesNotCountTowardTheStepLimit`.

**Cost.** A message with nulls may take up to 3.2 million more steps.
