# A check of the clients and connectors before 0.3.1

A model tester ran `a5c72eb0` as separate processes, with Apache Kafka 4.1.2, on five CPUs of a busy machine. It found [LOSS-460](../bugs/LOSS-460-equal-rows-of-two-days.md), [WRONG-461](../bugs/WRONG-461-summed-file-twice-in-one-command.md), [WRONG-462](../bugs/WRONG-462-renamed-key-column.md),
[CRASH-463](../bugs/CRASH-463-drops-in-two-edge-types.md), [LOSS-464](../bugs/LOSS-464-raised-tombstone-retention.md), [WRONG-465](../bugs/WRONG-465-aborted-messages.md) and [CRASH-466](../bugs/CRASH-466-second-client-of-a-source.md).

| Test | Result |
| --- | --- |
| Seven runs with 6 million messages in JSON, Avro and Protobuf at 5,000 to 9,000 a second, and 117 faults | No committed message was skipped or repeated, and none of 48,172 ages was too small. |
| Two more with reassignments | The tester's reference consumer counted about 2,000 more messages than the source, probably by WRONG-465; their data was not examined. A later run that used the producers' records matched exactly. |
| 2 million messages in a compacted topic | No difference |
| 13,234 transactions of the Python driver, with 32 faults | No wrong answer |
| 34 Parquet files of pyarrow and DuckDB | All exact |

Debezium and the JavaScript driver were not run.

## Leads

- Replicas compact independently, so a first backfill that fails over may miss a tombstone.
- A renamed optional field goes unnoticed if its record type is renamed too, or if the mapping reads the new name anywhere.
- The escapes of PostgreSQL's and MySQL's text format in unquoted cells seem to be stored literally.
