# R39: a migrated condition skipped a message that lacks its field

**Found by.** The record in `design/mapping-absent-fields.md`.

**Symptom.** After a producer renamed the field of a `when`, a mapping of 0.2.1 skipped every message. Release 0.2.1 itself reported them.

**Cause.** The migration makes each read of a condition optional.

**Fix.** If no entry matches, each migrated condition's presence test is evaluated. The message is invalid if an absent field made a condition null, as in 0.2.1.
A field that some element of a list has is present; testing each element halted at 4 of the 9,421 recorded results that 0.2.1 accepted.

**Open.** The migrated text cannot express this rule, so it ends with the `PUT` or the `restore` of that text, whose `optional` reads are to be reviewed. A property of a renamed field stays unchanged, as in 0.2.1.

**Cost.** One more evaluation of each condition for a message that matches no entry.

**Test.** `MessageThatLacksATestedFieldMustMatchAnEntry`; `GivesTheRecordedEventsOfTheLegacyLanguage` shows that valid messages of 0.2.1 stay valid.

## Computed nulls

**Fix.** Two forms of a property now follow 0.2.1: a lookup whose key is an explicit null, and a quantifier over a path in which only some elements have the field. `ExplicitNullBesideAnAbsentFieldRemovesItsProperty` shows both.
Their presence tests have a few more steps.

`scripts/record-legacy-mappings` with the seeds 23 and 24 and 10,000 mappings each gave 632,092 valid results of 0.2.1. Those seeds did not guide the change.

| Results that | Before | After |
| --- | --- | --- |
| Keep a value that 0.2.1 removed | 1,412 | 745 |
| Remove a value that 0.2.1 kept | 4 | 4 |
| Are invalid, because a condition lacks a field and no entry matches | 25 | 25 |

**Failed attempt.** With the seeds 21 and 22, the rule for every quantifier kept 477 values instead of 577, but removed 3 that 0.2.1 kept. It is therefore limited to a `WHERE` without `AND`, `OR`, `CASE`, `coalesce` or an iteration.

**Open.** The shortest remaining cases nest a selection from a list that the expression builds in `nullIf`, `coalesce` or `reduce`. 0.2.1 judged them by flags that one subexpression left for the next, which the presence tests do not have.
Restoring its evaluator would be exact, but would bring back its [bugs](../design/mapping-absent-fields.md#migration). `tests/known_bugs/test_kafka_mapping.py` has one case.

## Renamed fields of list elements

**Found by** a comparison with the binary of 0.2.1 that also counted its invalid messages, which the record omits.

**Symptom.** After `a` was renamed in every element, `head([i IN value.items | i.a]) > 1`, a `reduce` over `i.a`, and `size([i IN value.items WHERE i.a > 1]) > 0` skipped every message. 0.2.1 reported them.

**Cause.** The presence tests of a selection and of `reduce` did not know their variable's list, and took its fields as present. A filter gives an empty list and not a null, so no test applied.

**Fix.** The first two search the list. For the third, a second test evaluates the condition with null in place of such an empty list, as 0.2.1 did. Its failure does not make the message invalid.

**Failed attempt.** For a filter of any list, that test made recorded messages invalid that 0.2.1 accepted. It is therefore limited to a list that is a path.

**Cost.** One more evaluation of a condition with a filter, for a message that matches no entry.

The generator of `scripts/record-legacy-mappings` gave 2,902 conditions with an iteration, from the seeds 33 and 34, which did not guide the change. Each got 40 messages.

| Results | Before | After |
| --- | --- | --- |
| 0.2.1 reported a missing field, and so does the migration | 19,223 | 19,716 |
| 0.2.1 reported a missing field, and the message is skipped | 1,983 | 1,490 |
| 0.2.1 skipped the message, and it is invalid | 54 | 54 |

**Test.** `RenamedFieldOfListElementsMustMatchAnEntry`.

**Open.** A field that only some elements have counts as present, and a filter inside an iteration, `coalesce` or a null test is not judged.
