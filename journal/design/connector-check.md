# A check of compressed fetches, source priorities and upgraded imports

A model tester of the connectors ran these against Apache Kafka with one broker, Apicurio's registry and release 0.3.0. The machine was overloaded, so times are approximate.

| Subject | Runs | Result |
| --- | --- | --- |
| [Fetches that end early](../bugs/R23-compressed-fetch.md) | 28 topics of about 45,000 offsets, a third of them aborted. Each had six interleaved transactional producers, all codecs, 1 to 40 partitions, and a killed or paused gateway. Half had random start offsets, and 8 were compacted. | No message was lost, repeated, reordered or applied after an abort, and no source halted. The last 16 ran with the fix of CRASH-430. |
| Bytes that the broker sends for a backlog | 7 combinations of topic and properties | Up to 52 times the log: [CRASH-430](../bugs/CRASH-430-repeated-fetch.md), fixed |
| Gateways with a small `RLIMIT_DATA` | Limits of 185 to 516 MiB | [CRASH-433](../bugs/CRASH-433-thread-stacks-of-a-source.md), open |
| [A broker's pause of 8 s](../bugs/CRASH-93-catch-up-starves.md) at 65% of the capacity, beside a live stream | One for each value of `counts_toward_age` | Fresh after 12 s with `true`, and after 26 s with `false`. Before its fix, the latter fell further behind. |
| Nested Protobuf messages after maps, and Avro decimals and times as ids | 4 rolling upgrades from 0.3.0, with 55 to 71 random message types | Each message was applied once, under its own type and the ids of 0.3.0. An ambiguous one halted the source only after the upgrade. |
| Overlapping Parquet imports before and after an upgrade | About 310 random edge types, with 10 kinds of key column, nulls, sums, and added or dropped properties | No duplicate and no wrong sum. About a quarter had a refused command, mostly with a `sum`. Of the few that were examined, one had no remedy: [CRASH-431](../bugs/CRASH-431-added-and-dropped-key-properties.md), fixed. |
| The advice of `import` for key columns | From the code | [WRONG-432](../bugs/WRONG-432-advice-for-one-key-column.md), fixed |

## Leads

- `CatchUpPriority` measures the rate of backfill only while the source is backfill. A sample that spans a broker's outage may be near 0, and would keep the source live for its whole catch-up.
- Not run: several brokers or a network delay with fetches that end early, mappings of 0.2.1 (R39, CRASH-274), UTF-16 files (CRASH-273), a drop before 0.3.0's imports (CRASH-272), decimals beside streams or shards (WRONG-162), and compressed repeats (WRONG-163).
