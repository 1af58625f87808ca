# LOSS-18: a missing field erased a stored property

**Found by.** A model reader of the project's records.

**Symptom.** A message without a mapped field, and a tombstone, removed the property. A missing TTL field made
an edge permanent.

**Cause.** A missing field evaluates to null, and a null property means removal.

**Fix.** When a property is null, the mapper looks up the expression's fields in the message
(`message_paths.h`). If one is missing, the event omits the property, which the event parser refuses for a
TTL. If none is null either, as after a failed conversion, the message is invalid.

**Failed attempt.** Refusing tombstones in upserts without `when` broke messages that have only a key, and is
not needed.

**Test.** `OnlyAnExplicitNullRemovesAProperty` and `MissingTtlFieldIsInvalid`.

**Cost.** A mapping that relied on the removal needs an entry for it.
