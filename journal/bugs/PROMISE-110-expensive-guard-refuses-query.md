# PROMISE-110: a guard above the step limit made the typing check refuse a correct query

**Found by** a model tester of the fix of WRONG-65; an unreleased regression. With 1,000 account ids, a later
`WITH * WHERE id IN [r IN $rows WHERE r.kind = 'Card' | r.id]` no longer excused `n:Card AND n.id = id`.

**Cause.** The check computes a constant without an alias once for each id, and exceeded `max_expression_steps`. The second plan then checked the rows before the later clause removed them.

**Fix.** The check passes if a guard fails or exceeds that limit.

**Cost.** Mistyped ids beside such a guard match nothing; see WRONG-47. The case "an error in a guard does not disable the check" and the `none()` case of
`test_large_batch_is_checked` gave way to expected failures. A batch without any id of the label's type may still spend `max_expression_steps` in the check.

**Test.** `test_guard_above_max_expression_steps_does_not_refuse_the_query` in `tests/cluster/test_deferred_checks.py`.
