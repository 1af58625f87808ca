# CRASH-68: a mapping's comparisons cost no steps, so one message blocked its source

**Found by.** A model tester of the Kafka source. No release has the fixed part.

**Symptom.** With `any(i IN value.a WHERE i IN value.b)`, a message with 45,000 and 200,000 integers blocked the source for over 30 s, without an error. 0.2.0 quarantines it.

**Cause.** A mapping turns each comparison into a function call, to check the types. Only `evaluate_binary` counted steps for the size of the operands.

**Fix.** `evaluate_function` counts the same steps for such a call. As in 0.2.0, the operands of a simple `CASE`, and of a chain that the binder does not split, cost none.

**Open.** A simple `CASE` or a chain inside `any(...)` still lets a message of 1.3 MB block its source for tens of seconds, as in 0.2.0. No fix was tried:
queries share `evaluate_case` and the chain function, so a charge there would refuse queries that 0.2.0 answers. `tests/known_bugs/test_kafka_mapping_steps.py` shows it.

**Cost.** A message that exceeds the step limit in this way is invalid again.

**Test.** `test_comparison_costs_steps_for_the_size_of_its_operands` and `test_chain_and_simple_case_cost_no_steps_for_their_operands`. Both also pass with 0.2.0.

**Closed.** Chains, simple `CASE` and `nullIf` now cost steps for their operands, in queries too. A mapping has no deadline, so there a function's string arguments also do:
`size(value.text)` in an iteration scanned the text for one step. `OperandsCostStepsByTheirSize` replaces the tests above.
