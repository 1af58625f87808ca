# Upserts with if_exists

## Problem

A chargeback updates a payment that may have expired, or whose card was erased. A plain upsert would create a payment without an
amount, and both its endpoints, and would have to know the payment's TTL property.

## Edges

Both halves have the same history, so each tests its own row. The owner of a split hub is not told of a conditional upsert, since it creates
nothing. During a hub merge the owner may lack the row and skip the update; the page that later replaces the row includes it, or is followed
by its replay. The flag is a bit of the operation's byte, so that routing reads it without decoding the properties.

## Nodes and replicated indexes

The copies of a replicated index apply updates without asking the owner. They see no edges, and an edge creates its endpoints, so
they cannot know whether a node exists.

| Option | Result |
| --- | --- |
| Apply the update to the copies anyway | Wrong: a node that an edge creates later shows the value when it is read as a neighbour. |
| Replicate the existence of the label's nodes | Every edge would go to every server, and the index would cost memory for each node instead of each value. |
| The leader asks the owner before it admits the batch | Exact, but admission then waits for a replica, and must track every event since that replica's epoch. |
| Refuse the upsert on an indexed property | An index would change which events are valid. |
| **The epoch of the upsert makes the index partition-local** | Chosen; the others were not built. |

Results never depend on the choice. The cost is one more round for queries that read that property from neighbours. The leader promotes
the index again an hour after the last such upsert, so that regular use does not repeat the backfill.

## Tests

`PartitionModelTest` makes a quarter of its upserts conditional, together with merge rules, suppression, TTLs, drops, splits and merges.
`SchemaChangeTest` does so on a replicated index under faults, and `test_conditional_upserts.py` covers the first option's wrong answer.
