# LOSS-18: a missing field erased a stored property

**Found by.** A model reader of the project's records.

**Symptom.** A message without a mapped field, and a tombstone, removed the property. A missing TTL field made
an edge permanent.

**Cause.** A missing field evaluates to null, and a null property means removal.

**Fix.** The expression records at run time whether it read a missing field or a conversion failed
(`null_causes.h`). For a missing field, the event omits the property, which the event parser refuses for a
TTL. After a failed conversion, the message is invalid. The first version judged by the expression's text
(WRONG-35).

**Failed attempt.** Refusing tombstones in upserts without `when` broke messages that have only a key, and is
not needed.

**Test.** `OnlyAnExplicitNullRemovesAProperty` and `MissingTtlFieldIsInvalid`.

**Cost.** A mapping that relied on the removal needs `coalesce(value.field, null)`.
