# Mappings: binary keys and units of time

## Keys

**Problem.** A schema registry's prefix is a zero byte and a 4-byte id, which is often valid UTF-8. The key was read as text, and a tombstone deleted an id that did not exist.
Big-endian integers, UTF-16, and most Avro and Protobuf keys had the same fault.

**Rule.** Text has no zero byte, and an undeclared key does not start with a control character. JSON may have the prefix.

Refusing every control character would halt topics whose composite keys use a tab as the separator. A number behind the prefix needs `"key_format": "json"`, since the byte `2` is also Avro's 25.
An Avro string of 16 to 63 bytes without a prefix starts with a printable length, and no rule can tell it from text.

## Units

**Problem.** Debezium sends days, milliseconds or microseconds, by column type. A mapping written for another unit stored a time in 1970, and an edge with a TTL vanished.

**Rule.** A number must not give a time within 10^10 ms of 1970, or from 2286 through 9998: the bounds of `import`. For a present time, every confusion of days, seconds, milliseconds, microseconds and nanoseconds then fails.
Adding a duration states the unit, and is not checked.

| Option | Why not |
| --- | --- |
| Check the property's final value | It would refuse a date of birth in ISO 8601 text, and miss a `when` |
| Refuse an edge that has already expired | A backfill has many |
| Check every property of a migrated mapping | An upgrade would halt at a correct date of birth in early 1970. Only its TTL property is checked. |
| Always convert the logical types of an embedded schema | `value.payload.after.at / 1000`, which the manual of 0.2.1 implies, would fail. They are converted for a declared format `json`. |
