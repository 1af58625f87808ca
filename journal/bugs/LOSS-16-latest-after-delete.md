# LOSS-16: `"latest"` skipped messages after a `DELETE` or a restore

**Found by.** A model reader of the project's records.

**Symptom.** The same `PUT` after a `DELETE` applied 10 of 30 messages.

**Cause.** Only the definition recorded that `"latest"` was resolved, and a `DELETE` removes it.

**Fix.** The `PUT` stores the resolved offsets in the binding, which outlives the source. For a name that has
started, `"latest"` continues at the saved offsets.

**Test.** `test_latest_is_resolved_once`, and `test_start_is_not_resolved_again`.

**Cost.** Changing `start` to `"latest"` no longer skips a backlog; explicit offsets do.
