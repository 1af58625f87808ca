# Mapping messages to events

## Problem

A fraud team's topics hold authorizations and change records. A source accepted only graph events, so it
found every such message invalid. The team needed a stream processor and a second topic, whose lag `age_ms`
cannot see.

## Design

Each expression is bound inside a small query that declares `key`, `value` and `timestamp`, then planned and
evaluated by the query engine's own code. An entry is compiled to the JSON text of an event, split at its
expressions. The reader writes the values into that text and passes it to the event parser.

Building records from Values directly would save writing and parsing that text, but would repeat the
validation. With the text, a preview shows exactly what was validated, and a new field of events needs no
change here. A `PUT` checks names the same way, with placeholders for the values.

Only the fields that an expression reads become Values. So an unsigned 64-bit integer in an unrelated field
does not make a message invalid.

| Question | Choice | Reason |
| --- | --- | --- |
| The key `17` | Text | Parsing every key that is valid JSON would turn a few tokens, such as `1e5`, into numbers |
| A missing property | Null, which removes it | Debezium's null column must clear the property, and an expression cannot tell null from missing |
| `datetime(value.at)` where the field is `{"timezone": ...}` | Reads the message's timestamp | It reads the clock, and no check at `PUT` can see that |
| Limits | Constants | With settings, two gateways could disagree on whether a message is invalid |

## Changes to the reader

- **Unmatched messages.** Counted as valid, they would hide a mapping that fails for every relevant message,
  and the quarantine would fill instead of the source halting. They now count as neither. The first version
  still advanced the position at each one, which would quarantine the invalid messages before the halt, so
  that a corrected mapping could not read them. Deferring without a bound is wrong too: on a busy partition,
  one bad message would hold the position until the next match. The bound is 32 skipped messages.
- **Node deletes.** The merge found them by searching a value for `delete_node`, which a mapped tombstone does
  not contain. If a mapping has node deletes, a message is now mapped when it enters the merge.

## Speed

CPU time per message, on a 32-core host with a load average of 70 to 125. The same binary varied by up to
1.7× and the versions did not alternate, so the profile's shares are better evidence than the differences.

| Step | `authorizations` (3 events) | `debezium` (2 events) |
| --- | --- | --- |
| Mapping alone, with `datetime()` on text with the offset `+01:00` | 7.5-10.2 µs | |
| Mapping alone, as shipped | 3.8-6.5 µs | 2.0-3.5 µs |
| Reader thread, 6 partitions, first version | 8.1-9.7 µs | 5.0-7.0 µs |
| No delete barrier for a mapping without node deletes (10% of the profile) | 4.7-5.6 µs | |
| Events kept from the merge, instead of a second parse of each message | | 3.5-4.2 µs |

`datetime()` parses text with regular expressions unless it ends in `Z`. The rest of the profile is flat: no
function of the mapping exceeds 7%.

## Partitions are not shared among gateways

A node delete and the edge upserts that name the node lie in different partitions. Their order needs one
merge that sees the head of every partition, and a barrier that waits until the other partitions' batches are
accepted. Across gateways, each delete would need a round with every other consumer, and a paused gateway
would stop all of them. One thread maps about twice the target of 250,000 events/s, and different sources
can run on different gateways.

If one topic outgrows the thread, the step that keeps the order is to map on a pool of threads, each with its
own `MessageMapper`, and leave the merge and the barrier on the reader. That is not built.
