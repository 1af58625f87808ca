# Schema changes that delete data

## Problem

A schema could only grow. A change must take effect at one epoch without pausing ingestion, and older epochs must keep
their answers, while a partition may have 400 million half-edges.

## Drops

An id is never reused: a dropped definition stays, but no new event or query can name it. So a re-added name starts empty, and nothing has to
be deleted at the epoch of the change. Dropped definitions count toward the limits of 1,024. A backup keeps them, because
the hashes that detect a conflicting replay cover ids.

`SchemaPurger` frees values and indexes once the horizon has passed the drop. Replicas do that at different times, so both
hashes skip dropped columns. A new TTL property does not reorder lists.

## Dropping the time property

That property is part of the key of an edge with a `string` or large `int` id, so the first version left those cells, also in
checkpoints. Clearing one moves its row, but a cursor is a key, and a query or a backup may resume it on another replica.

| Option | Result |
| --- | --- |
| Clear the cells through the log | The same order everywhere, but one event per edge: hours of the whole ingestion capacity. |
| Clear a range of nodes in each epoch | The same order everywhere, but a hub stalls its epoch. |
| Sort an unpurged list for each read | Every resumption reads the whole list, and a backup pins that state for hours. |
| **Each replica clears them, and a cursor names its order** | Chosen; the others were not built. |

Before and after the purge, all replicas have one order. For an epoch within it, the order is a random number, so the other
replicas decline the cursor. If its own replica fails then, the query or backup fails and must be repeated. The pages of a
hub merge wait for the end of the purge, and the purge waits for the build of a fragment, which would miss moved rows.

A move needs about 65 bytes of undo records. So one retention period takes 1/32 of the partition's rows, or 100,000: about 2
bytes per row, and half an hour at the default retention. With 200,000 edges with string ids and a retention of 1 s, three
replicas finished in 7 s, from 19.4 to 13.3 MB each, while every full scan and backup had all edges.

The first version moved rows whatever the node's memory, and always took 32 periods, although `retention_ms` may be a quarter of
`erasure_delay_ms`. The moves now wait for spare memory, and take as many periods as fit into a quarter of that delay.

## Removals

A `PUT` holds the whole schema, so an outdated file omits the newest index. The first version removed it without asking, which would
slow down every query that needs it. Removing an index or a `ttl` loses no data, so it has a weaker flag than a drop, `allow_removal`.

The first version gate encoded the catalog in the old format and compared the result. That passed removals and TTL changes, which the old
format can hold but an old replica applies differently. Below cluster version 4, only additions pass now.

## A longer TTL

Expiry is a filter on reads, and the sweep purges later, so a longer TTL would show whichever edges a replica had not
swept yet.

| Option | Result |
| --- | --- |
| Purge at the epoch of the change | Stalls the partition for a whole scan, and needs an undo record for each row. |
| Keep the old cutoff as a lower bound | Hides an edge that is upserted later with an old time, which is what a backfill after the change does. |
| A generation column in each row | Costs every schema with a TTL memory, and makes the filter a disjunction. |
| **A range tombstone** | Chosen. As for a deleted neighbour, a row is dead unless it was written later, and those writes are listed. |

A dropped edge type is a range tombstone over all rows. Scans, checkpoints, hashes and fragments already skip dead rows.
The sweep leaves such rows until the horizon has passed the tombstone, since each would need an undo record. Until that
sweep, scans test each row, and a sum whose window reaches the dead range does not use the list's totals.

## Events in flight

A gateway encodes names as ids. One that lags could encode a dropped and re-added name with its old id, and the write
would be acknowledged and ignored. Refusing every batch of an older catalog would fail unrelated requests at each change.
The leader decodes only those batches, and refuses with `UNAVAILABLE` if an event has become invalid.

The first version checked on arrival. Seed 230 of `SchemaChangeTest` then got a `SEQUENCE_CONFLICT` for the retry of an
unacknowledged event: a batch can arrive before its leader has applied the newest catalog. The check is now at admission.

The batches of a Kafka source were exempt at first, since it resends the same bytes, and lost the values of a re-added name. After
a refusal the consumer now takes a new lease and reads the messages again. A mapping that a change invalidates halts its source.

The check uses the newest schema, committed or not, and a drop waits for an epoch without earlier batches. So the log has no
dropped name from the drop's epoch on. A batch can precede a new `latest_by` rule in one epoch; an upsert without a version gets the lowest.

## Replays

A replay of accepted events was validated against the current schema. It failed with `INVALID_EVENT` after a drop or a new
required property, and with `SEQUENCE_CONFLICT` once the name had a new id. Skipping such events without a comparison would
silently discard those of a reset producer. So a dropped definition keeps its former name and the number of its drop, also in
backups. The gateway encodes an accepted event once for each meaning that its own names have had, and the leader takes any match.

## Other findings

- Within 250 seeds, the partition model test freed an index under a scan that had entered it at an epoch after the drop.
  Such an epoch now scans the label.
- A type without wide ids has no time in its keys, so it needs no purge of its order. That was decided from the newest state. At seed 352,
  the type's first wide id arrived during a scan, which its own replica then declined. The decision is now recorded at the drop.
