# Mappings: reading an absent field is an error

**Problem.** Evaluation turned an absent field into null, and a second evaluation tried to recover each null's origin (`null_causes`, 747 lines). Another 524 lines
guessed which type mismatches the author expected. Each fix opened a new case (LOSS-49, 78, 83, PROMISE-122). Worse, a plain property whose field was absent counted as a partial update:
with the shipped mapping, a renaming after 500 of 1,000 messages lost 500 amounts without a report.

**Rule.** The read fails, unless it is inside `has` or `optional`. A null always removes the property, and a partial update has its own `when`. Conversions and comparisons fail at once.

| Question | Decision | Reason |
| --- | --- | --- |
| `has(value.a.b)` for `"a": null` | True | `has` then means that the read succeeds, and the partial update removes the value, as 0.2.1 did |
| `has(value.a.b)` for `"a": "text"` | Error | False would hide a changed type |
| A list index past the end, a miss in a lookup table | Null | Neither is a field that a producer can rename |
| A field of several types | `unchecked(...)` | Without it, no strict mapping could express what 0.2.1 accepted |
| The binder | `bind_query` takes extra functions | Queries must not gain `has` |

## Migration

The stored text is kept and translated on each read. A rewrite of the record would be illegal below cluster version 4, and would miss backups.

| Option | Result |
| --- | --- |
| Keep the old evaluator for old mappings | Keeps the bugs, and gives the user no text to review |
| `when` = all paths are present | `coalesce(value.a, 0)` would stop writing its default |
| `when` = the value is not null | Explicit nulls would stop removing values |
| `when` = a presence test, derived from the expression's structure | Chosen. A plain path gives `has(path)`. If the test grows beyond 64 times the expression, the previous option applies. |

Wrapping every comparison in `unchecked` would have been simpler, but `"500" > 100` would then skip a message that 0.2.1 reported. A comparison stays strict where no exemption of 0.2.1 could apply.

`scripts/record-legacy-mappings` records the preview of 0.2.1 for its two shipped mappings and for random ones, with 40 messages each.

| Run | Valid results of 0.2.1 | Mappings with a new halt | With a new removal | Results that keep a removed value |
| --- | --- | --- | --- | --- |
| First version, 10,000 mappings | 348,726 | 1 | 26 | 721 |
| Final version, 60,000 mappings that guided the fixes (seeds 3 to 8) | 1,971,668 | 0 | 0 | 3,704 |
| Final version, 40,000 new mappings (seeds 9 to 12) | 1,327,222 | 0 | 3 | 2,801 |

The first 26 came from a field of a null inside a `coalesce`, and from selections that 0.2.1 judged by all members; the migration now keeps those values too.
In the last three, a filter selects an element whose field is an explicit null, or no element, and another element lacks a field: the area of LOSS-78 and LOSS-83.
[R39](../bugs/R39-migrated-condition-skips-message.md#computed-nulls) has since halved the kept values.

**Cost.** A migrated `when` skips a message that lacks its field, which 0.2.1 reported if no entry matched. The status therefore asks for a review. A renamed optional field (LOSS-19) stays undetectable; only the match counter shows it.

**Tests.** `RandomPartialUpdatesFollowTheModel` compares 2,000 seeded mappings with a model of the rules. `GivesTheRecordedEventsOfTheLegacyLanguage` checks the committed record.

## One read of the discriminator

The benchmark's mapping has 16 conditions of the form `value.type = '...'`, each a checked read and a checked comparison. The field is now read once, and a string is compared directly;
any other value takes the checked path, so the errors are the same. For one message with one event, three alternating runs at `-O1` on a loaded host took 3.5 to 6.0 µs of CPU time before, and 1.5 to 2.5 µs after.

## Mappings of releases up to 0.2.1

Those releases read an absent field as null. A mapping that was put below cluster version 4 is migrated when it is read, also from a backup:

| Before | After |
| --- | --- |
| A property | A partial update that leaves it unchanged if an absent field makes it null |
| A read in a `when` | `optional(...)` |
| A comparison or conversion whose failure did not always make the message invalid | `unchecked(...)`, or the `OrNull` form |

A message that was valid stays valid and yields the same events, with three exceptions: a binary key is invalid; so is a `ttl` property in [another unit](../../docs/kafka-mapping.md#types);
and a computed null that depends on both an absent field and another null, or on a list in which only some elements have a field, may be judged differently. Such a property nearly always keeps its value.

The migrated mapping notices few renamed fields. So from cluster version 4 on, the source's status shows it with `"mapping_needs_review": true`, and `/v1/status` lists a problem,
until the next `PUT`. Remove `has` and `optional` from the fields that every message has, preview the result, and put it. `restore` prints the migrated mapping too.
Below cluster version 4, a `PUT` takes only the earlier language, and no formats.
A migrated mapping may take 16 times as many evaluation steps.
