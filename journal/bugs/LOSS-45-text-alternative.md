# LOSS-45: a text alternative hid a comparison of text with a number

**Found by.** A model tester of the fixes of LOSS-19 and WRONG-37.

**Symptom.** `value.limit > 100 OR value.limit = 'unlimited'` skipped all 200 messages with `"500"`, and the source looked fresh.

**Cause.** An `OR` that compared one field with two types lost the checks of both operands.

**Fix.** An ordering comparison keeps its check, which counts unless another operand is true. An equality beside a
placeholder still refuses a number in quotes.

**Test.** `PlaceholderTextIsNoTypeMismatch`.

**Cost.** Any other text than the alternative makes the message invalid.
