# LOSS-110: Debezium's placeholder in a flattened record overwrote a stored value

**Found by.** A model tester of this release's decoder fixes. Release 0.3.0 does not have it.

**Symptom.** A definition for flattened records, put under a new name or on a new cluster, replaced a long text with `__debezium_unavailable_value`.

**Cause.** Since the fix of WRONG-112, a source without `"debezium"` whose mapping reads neither `before` nor `after` took placeholders as ordinary values.

**Fix.** Such a source halts when it reads one, also with `"skip"`, and the error names the field.

**Options.** Either default is silently wrong for some topic: `true` is WRONG-112, and `false` is this bug.

**Cost.** A plain topic that has the placeholder's text in a mapped field needs `"debezium": false`.

**Test.** `PlaceholderWithoutAnEnvelopeNeedsARule`, `tests/upgrade/test_mapping_steps.py`.
