# Merge rules

## Problem

Arrival order decided every write. A late event made a blocked card active again, and two clusters that read one topic
disagreed on `last_seen`, because topic partitions interleave differently.

## Design

`PropertyMerger` reduces an upsert to plain overwrites, given a getter of the stored values. The owner of a node, both
halves of an edge, the copies of replicated indexes and the bulk builder call it, so undo records, indexes, fragments
and checkpoints know nothing of rules. A label or type without rules costs one bit test.

| Question | Options | Choice |
| --- | --- | --- |
| Overflow of `sum` | An error would stop a replica. Saturation depends on order: max + 1 - 1 differs from max - 1 + 1. | Modulo 2^64: exact whenever the true total fits |
| The winning version of `latest_by` | Comparing with the named property is wrong once an upsert raises only that one, or two properties share it. | A nameless property, which is an ordinary column |
| Who fills that column | The gateway could put it into the record, but a replay after adding the rule would then have other bytes and fail with `SEQUENCE_CONFLICT`. | The replica. Only exported records carry it. |
| A value that is older than its rule | Without a version, the first late event overwrites it. Rewriting every element stalls the epoch. | Its version is the stored named property, written when an upsert first touches either |
| A replicated index | Sending the owner's result to the copies needs a second round in each epoch. | The copies apply the rule, and hold the version column too |

Adding `latest_by` to a replicated property demotes it, since its copies have no versions, and the selector promotes it
again. That backfill scans the label, because a null value can have a version and has no index entry. Under `min`, `max`
and `latest_by` a page commutes with later upserts, so only a delete invalidates its entry. Under `sum` it does not, so an
index on a sum is replicated only if it is declared together with its property, and stays partition-local once demoted.

## Cost

Instructions under callgrind, `partition-bench --scale 0.002 --partitions 2 --seconds 1`. The change also contains
suppression and schema changes.

| Build and schema | Apply | Edge scans | Slicing |
| --- | --- | --- | --- |
| Before `97c9444` | 2,173 M | 1,659 M | 389 M |
| `97c9444`, no rules | 2,192 M | 1,669 M | 389 M |
| `97c9444`, `max` on each edge's `at` and `sum` on its `amount` | 2,390 M | 1,669 M | 389 M |

At scale 1 on a loaded host, three alternating runs took 927 to 1,059, 962 to 1,009 and 1,022 to 1,142 ns per loaded
record. One `latest_by` with a timestamp version on `PAID` raises the graph from 40.4 to 44.0 bytes per edge.

## Mistakes

- A Kafka mapping was validated with null for each property, which is no valid version. Every mapping that wrote a
  `latest_by` property was refused until the placeholders got values.
- The CSV import matched a nameless property with a nameless column.
