# WRONG-540: an upgrade step's remedy changed a source's other ids

**Found by** a model tester of the upgrade steps.

**Symptom.** A source of 0.3.0 halted at one rounded decimal, or at a quoted scale. The changelog and the error advised `"legacy_ids": false`. Updates then created `4711` beside `4711.0`, and deletes missed.

**Cause.** That field selects the spelling of all the source's ids from decimals and times, and the advice did not say so.

**Fix.** Both errors say it. Both steps give the expressions that keep the stored ids, with which the tester's graph was right. The field's behavior is unchanged, since changing the ids is its purpose.

**Test.** `step_decimal_ids` in `tests/upgrade` checks the error's text.
