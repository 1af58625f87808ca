# PROMISE-141: the route of bulk loads checks neither sizes nor values

**Found by** a model tester of the clients.

**Symptom.** `POST /v1/load/runs` stored an id and a string above their limits, invalid UTF-8, NaN and a bool of 2. A reply with that string was invalid JSON, and the
index missed that bool. `epochgraph import` sends no such values.

**Cause.** `RunSplitter::check_new_event` does not call `check_value_sizes`, and `has_valid_properties` checks only timestamps.

**Fix.** `check_decoded_values` applies the event parser's rules to each row of a run: sizes, UTF-8, finite floats and bools. A commit refuses a position above the
largest seq. A restore is exempt, because a backup may hold what an earlier release stored.

**Cost.** One pass over the strings of each row.

**Tests.** `test_values_that_no_event_can_carry_are_refused` fails without the fix. `BulkBuildTest.RejectsValuesThatNoEventCanCarry` has each kind of value.
