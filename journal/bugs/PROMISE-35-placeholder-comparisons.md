# PROMISE-35: a guard against a text placeholder halted a mapped source

**Found by.** A model tester of the fixes of LOSS-19 and PROMISE-30.

**Symptom.** `value.score <> 'N/A'` made every message with a numeric score invalid. Version 0.2.0 applied all 196.

**Cause.** The fix of LOSS-19 refused every comparison of different types, also where its result is the intended one.

**Fix.** `comparison_checks.cc` tells a placeholder from a number or boolean in quotes. An equality with a placeholder
is no error in `<>`, under `NOT`, in a `CASE`, or where the mapping expects both (PROMISE-56). Two lists or maps are always comparable
there. A key that the mapping's own lookup table lacks is no longer a missing field.

**Rejected.** Exempting a plain `value.status = 'active'`: if the producer changes the field to a number, it would skip
every message again.

**Test.** `PlaceholderTextIsNoTypeMismatch`.

**Cost.** `CASE WHEN value.status = 'active'` takes its default for a number, as in 0.2.0.
