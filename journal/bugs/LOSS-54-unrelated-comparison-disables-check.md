# LOSS-54: an unrelated comparison disabled a mapping's type check

**Found by.** A model tester of the fix of PROMISE-56.

**Symptom.** `any(s IN value.scores WHERE s = 95)` skipped all 400 messages with `["95"]` if another entry compared the
elements of another list with text. So did `value.amount > value.limit` with a text `limit`, beside `value.amount > 10000`.

**Cause.** Iteration variables were identified by their ids, which repeat in each expression. In a comparison of two fields,
an expected type on the left exempted any type on the right. A list comprehension's variable also counted as computed with.

**Fix.** An iteration variable has the path of its list's elements, or else one that is local to its expression. If the other
operand's type depends on the message, only an expected placeholder, or an expected boolean in an ordering, is exempt, on
either side. Being an operand of a list comprehension exempts nothing.

**Test.** `UnrelatedComparisonExemptsNoTypeMismatch`.

**Cost.** Two fields of different types that are compared with each other make a message invalid, even if each type is expected.
