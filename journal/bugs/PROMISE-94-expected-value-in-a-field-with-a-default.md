# PROMISE-94: an expected value was a type error in a field with a default

**Found by.** A model's comparison of mapping previews with 0.2.0, which accepts these messages.

**Symptom.** With the conditions `coalesce(value.x, 0) > 5` and `value.x = 'N/A'` in two entries, `{"x": "N/A"}` was invalid. With `value.x > 5` and
`coalesce(value.x, 'N/A') = 'N/A'`, so was `{"x": 7}`.

**Cause.** `comparison_checks.cc` collected and applied expected values only for operands that are plain paths.

**Fix.** `coalesce(path, literal)` shares the expected values of its path.

**Test.** `ExpectedPlaceholderIsExemptInAFieldWithADefault`, which fails without the fix.

**Several fields.** With `coalesce(value.x, value.y) > 5` and `value.x = 'N/A'`, `{"x": "N/A"}` was still invalid. Such a comparison now adds its expectation to each leading
field of the `coalesce`, up to 16. It exempts only what is expected in the field that supplies the value, so a mistyped `y` is still reported.
`CoalesceExpectsTheValuesOfTheFieldThatSuppliesIt` and `tests/cluster/test_kafka_mapping_compatibility.py` fail without the fix.
