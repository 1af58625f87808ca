# PROMISE-141: the route of bulk loads checks neither sizes nor values

**Found by** a model tester of the clients. **Open; no fix was tried.**

**Symptom.** `POST /v1/load/runs` stored an id and a string above their limits, invalid UTF-8, NaN and a bool of 2. A reply with that string was invalid JSON, and the
index missed that bool. `epochgraph import` sends no such values.

**Cause.** `RunSplitter::check_new_event` does not call `check_value_sizes`, and `has_valid_properties` checks only timestamps.

**Suggested fix.** Validate decoded records in one function, which every route calls.

**Test.** `test_bulk_load_refuses_an_invalid_value`, an expected failure.
