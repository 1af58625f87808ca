# An incomplete restore serves nothing

## Problem

A killed `restore` left a cluster that was ready, healthy and fresh, with part of the graph or none of it.
The docs said to keep clients away, which a load balancer cannot know. After a complete restore, `age_ms`
was a few milliseconds although the Kafka topics had newer messages, and the `min_epoch` of a write that
the backup lacks was satisfied, because the epoch number had jumped past it.

## Where the state lives

| Option | Verdict |
| --- | --- |
| A field of the catalog | Changes a stored format, and sends the catalog to every node twice |
| Infer it from the restore's stream | A gateway does not know the final position, and there is no stream before the first record |
| **A record in the replicated metadata, and a completion stream** | Chosen. It needs no format change. |

Gateways hold only the newest metadata, so a flag in the record could not tell from which epoch the graph
is whole: the closed epoch may still be an earlier one. Stream positions are kept per epoch, so completion
is the first position of a reserved stream. A cluster that was never restored pays two failed map lookups
per query.

The record is written before the backup is verified, since verification reads every file and a kill
during it would leave an empty cluster ready. If verification fails, the run that wrote the record removes it.

## Sources

| Option | Verdict |
| --- | --- |
| Print the definitions only, as before | `age_ms` ignores the topics until someone acts |
| Start them | Impossible without the secrets. It would also apply again the message that a restore was meant to undo. |
| **Create them halted** | Chosen. `age_ms` is unknown, and the status says what to do. |

The test for this found that `backup` failed whenever a source was halted or down, because it chose its
epoch with `max_staleness_ms`. It now asks the leader for the newest epoch.

## Lost epochs

The record holds the gap between the backup's epoch and the jump, and a backup carries the gaps of earlier
restores. The old rule for the jump, the larger of the time in microseconds and the backup's epoch plus 2^40,
gave two restores of one backup the same numbers if the backed-up cluster had itself been restored in the
last 12.7 days. The second term now also grows with the backup's age.

## Binary records

[backup.md](backup.md) chose JSON events, so that the log has one entrance. That failed on data that
0.1.0 had accepted: a node of 70 MB exceeds one request, escaping makes text up to six times larger, and
events now have size limits. Exempting a stream name from those limits would have opened them to any
producer. Restore now sends the backup's own records to an `admin` route, split by property above 4 MiB.
`backup verify` and the gateway call the same validation function.

It gained no speed. One million nodes and three million edges restored into 2 partitions in 4.6, 4.5 and 5.4 s,
against 4.9, 4.5 and 4.3 s with 0.1.0, alternating on a loaded 32-core machine.
