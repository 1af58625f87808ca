# PROMISE-102: a field with a default was a type error in a chain, or beside arithmetic

**Found by.** A model tester of the fix of PROMISE-94. 0.2.0 accepts these messages.

**Symptom.** `coalesce(value.x, 'N/A') = 'N/A' OR value.x * 2 > 500` made `{"x": 30}` invalid, and `5 < coalesce(value.x, 0) < 9 OR value.x = 'N/A'` did so for `{"x": "N/A"}`.

**Cause.** `comparison_checks.cc` applied `has_other_use`, and split a chain, only for a plain path.

**Fix.** Both use the fields of a `coalesce` too. Being an operand of a `coalesce` that is only compared no longer sets `has_other_use`, since
`coalesce(value.x, '') = 'active'` would then skip a numeric `x` silently.

**Test.** `DefaultedFieldCountsAsTheFieldInChainsAndArithmetic`, which fails without the fix.
