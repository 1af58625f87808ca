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

**Related cases.** A missing field or a failed conversion in any operand of `coalesce`, and a list filter after a renaming, are fixed with
[LOSS-43](LOSS-43-nested-fields-and-conversions.md). An `OR` that compares one field with several types is fixed with
[LOSS-45](LOSS-45-text-alternative.md) and [PROMISE-56](PROMISE-56-field-of-several-types.md). By design, `coalesce(value.flag.reason, value.legacy)` keeps the
property for `{"flag": null}`, and `toInteger('')` makes a message invalid.
