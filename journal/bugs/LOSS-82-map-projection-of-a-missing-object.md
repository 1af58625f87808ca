# LOSS-82: a map projection of a missing object removed a property

**Found by.** A model tester of the fix of LOSS-78, which introduced it. 0.2.0 removes the value too (LOSS-18).

**Symptom.** `[d IN [s IN value.scores | s.details] | d {.risk}][0].risk` removed the stored value for `{"scores": [{"rank": 1}]}`.
So did `value {.risk}.risk` for a tombstone, also before that fix.

**Cause.** `d {.risk}` is bound as `CASE WHEN d IS NULL THEN null ELSE {risk: d.risk} END`, whose `null` counted as explicit.

**Fix.** The binder marks that `CASE`, and the evaluation that tracks a null's causes uses `THEN d` (`propagate_projection_subjects`).
A `when` and a written `CASE` are unchanged.

**Failed attempts.** None.

**Cost.** One more tracked read for a null subject, in the second evaluation that follows a null; not measured.
Of 180,000 generated cases compared with a reference model, the fix corrected 737 wrong removals and added none. In 14 it leaves a property
unchanged that should be removed, as before the fix of LOSS-78: the missing subject now counts in the
known issues with nulls like any other missing field.

**Test.** `test_map_projection_keeps_the_origin_of_a_null_subject` and `test_map_projection_of_a_tombstone_is_omitted`, which fail without the fix.
