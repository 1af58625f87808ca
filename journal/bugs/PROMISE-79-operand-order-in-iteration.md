# PROMISE-79: the order of operands in an iteration decided whether a source halted (never released)

**Found by.** A model tester of the Kafka source. The fixes of LOSS-19 and LOSS-53 caused it.

**Symptom.** `any(a IN value.attributes WHERE a.value = 'US' AND a.name = 'country')` made a message invalid if another attribute had a number. So did
`(i.discount = 0 OR i.discount IS NULL) AND i.amount > 100` for an item without either field. With the operands swapped, both were valid.

**Cause.** Only the outermost `AND` and `OR` let another operand decide before a mismatch counted. And a missing field was blamed for a null although its own `OR` was true.

**Fix.** The `AND` and `OR` of an iteration's `WHERE` defer a mismatch too, and the tracked evaluation fails if the `WHERE` is then null for that element. An `AND` or `OR` that is
not null passes on no missing field.

**Limit.** A mismatch on which one element's `WHERE` depends makes the message invalid, also if a later element or an operand outside the iteration would decide the condition.

**Test.** `OrderOfOperandsInAnIterationDoesNotMatter`. In a preview of 18,000 random pairs of a condition and a message, 138 became valid and none became invalid. Every valid one had the result of 0.2.0.

**Cost.** A message with a deferred mismatch is evaluated twice.
