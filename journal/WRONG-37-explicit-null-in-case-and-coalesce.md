# WRONG-37: a mapping ignored an explicit null in CASE and coalesce (never released)

**Found by.** A model tester of the fix of WRONG-35.

**Symptom.** The stored value stayed after `THEN null` behind a test that read a missing field, after a test
that another operand of `AND` had decided, and for `coalesce(value.flag, value.legacy_flag)` with `{"flag": null}`.

**Cause.** `has_missing_field` was one flag for the whole evaluation, and only the last operand of `coalesce` was tracked.

**Fix.** Each `CASE`, test, `THEN` branch, `coalesce` and operand before its last records causes in its own
scope (`null_causes.cc`). A result that is not null discards them. An explicit null in a taken branch or in an operand
overrides a missing field, within that `CASE` or `coalesce` only.

**Test.** `ExplicitNullOverridesAMissingFieldInCaseAndCoalesce`.

**Cost.** One allocation for each scope, in the second evaluation that follows a null; not measured.

**Still open.**

- LOSS-43: `coalesce(value.after.risk, value.before.risk)` erases the property for
  `{"before": null, "after": {"risk2": 1}}` (an expected failure in `tests/known_bugs/test_kafka.py`). Conversely,
  `coalesce(value.flag.reason, value.legacy)` keeps it for `{"flag": null}`: a field of a null counts only as the last operand.
- LOSS-43: `coalesce(toFloat(value.a), toFloat(value.b))` erases the property for `{"a": "1,5", "b": null}`.
- LOSS-43: the conditions `size([r IN value.rules WHERE r.action = 'block']) > 0` (after a renaming) and
  `value.a > 100 OR value.a = 'unlimited'` (for `"500"`) skip the message silently.
- PROMISE-30: `value['f'] = true OR value['f'] = 'true'` for `false`, and
  `value.f = true OR toLower(toString(value.f)) = 'yes'` for `"no"`, were valid in 0.2.0 and are invalid.
- `toInteger('')` makes a message invalid; the report found no upgrade step (`toIntegerOrNull`) in the changelog.
