# WRONG-432: the advice for a key column of nulls retyped another column

**Found by** a model tester of `import`, in the unreleased fix of [WRONG-271](WRONG-271-key-column-of-nulls.md): 3 edges for 2 rows.

**Cause.** The refusal advised `--new-ids` for one column, but the option hashes every key column as its property. That included one whose property was added after the imports of 0.3.0, which had hashed it as text.

**Fix.** The refusal follows the checks of all key columns. It names the others whose property no edge has, which the same command must skip.

**Cost.** None.

**Test.** `step_key_of_nulls_beside_an_added_property` in `tests/upgrade/test_import_steps.py`.
