# A Kafka source halts instead of guessing

## Problem

Up to 0.2.1 a source quarantined an invalid message, counted as fresh, and tried to insert the message into the past
once a schema change had made it valid. With one early message among 100 flags, a query with `max_staleness_ms` returned 99.
The replay had to prove that no later event conflicted, and each proof had a hole: LOSS-61, 62, 65 and 68, and WRONG-49, 54, 58, 59 and 64.
The manual listed nine cases in which it gave up.

## Options

They were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Quarantine and replay | Incomplete between the message and the schema change, whatever the replay does. |
| Pass the message, but count as stale | Fails the same queries as a halt, and loses the order too. |
| Halt one partition | Bounded queries fail all the same, and a source would have one halt for each partition. |
| **Halt the source** | Chosen. Kafka keeps the message and its order, so nothing is stored. |

The cost is that one bad message fails bounded queries until someone acts, which is why [LOSS-30](../bugs/LOSS-30-silent-skips.md) rejected a halt.
Three things limit it: `fresh_sources` keeps a side topic away from checkout, such a query fails at once and leaves time for a fallback,
and one command passes the message.

## Retrying after a schema change

| Option | Verdict |
| --- | --- |
| The schema change clears every halt | It misses a halt that was decided before the change and is saved after it. |
| Each gateway resumes the source when it sees a new schema | The state alternates once per gateway, and a skip in between is refused. |
| Store the catalog version with the halt | Exact, but a new format, which halts of 0.2.1 and of a mixed cluster lack. |
| **A halted source keeps a consumer, which reads only that message** | Chosen. It tests at its start and after each schema change, so there is no race, and the usual failover applies. It also keeps `lag_offsets` current. |

The halt's offset is parsed from the beginning of its stored text, which 0.2.1 writes in the same form.

## Skipping

A mark that tells the consumer to skip a message would race with a schema change, and with clearing the quarantine. So `source skip`
raises the partition's start offset, in the same write that ends the halt. An explicit start offset used to discard the anchor, so a log
that was replaced during a long halt would have gone unnoticed. The anchor now also applies one offset further.

**Time per skip.** Simulation seed 5011 with `--replay-threads 3` had sites 30 ms apart and 31 invalid messages after its faults. At 0.65 s for each, it exceeded the 20 s of recovery.
Each confirmation of the newest state takes two round trips or more, and a skip needed three beside its commits. Two are gone: a session starts with its gateway's schema, which is at least
that of the lease, and the skip is conditional on the halted lease anyway. The third, before a halt, overlaps with the acceptance of the preceding batch. From a skip to the next halt takes
9.1 round trips instead of 16.7. The seed takes 0.43 s for each, of which 0.27 s are the operator's three reads.

The old quarantine made a source wait when it was full. That contradicts `"on_invalid": "skip"`, so beyond its limits the source only counts.

## Compaction

An upsert replaces its predecessors only if it has the same properties. The schema cannot say which, since it grows, so `allow_compaction`
lists them. The list alone is not enough: compaction also loses the addends of a `sum`, the winner of another merge rule, and the upsert that an
`if_exists` relies on. Such upserts are invalid too.

## Freshness by source

Each epoch of a gateway's timeline held only the oldest watermark. It now holds all of them, 8 bytes each, and shares the names with the previous epoch.
A source that does not count toward `age_ms` already had its watermark in its heartbeat, so no format changed.
