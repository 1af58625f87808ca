# The CPU time of a mapped message

## Problem

One gateway has to map 400,000 operations/s with half of its CPU to spare, or else [share the partitions](kafka-shared-partitions.md) with others. Its reader thread
saturated near 385,000 Avro messages/s. Sharing does nothing for a topic of one partition, so the cost of a message came first.

## Method

A gateway of its own process caught up with 2.8 million Avro or 2.1 million JSON messages of the checkout profile, in one partition on Apache Kafka. The figures are the `schedstat` of all its threads,
including fetching and submitting. The brokers and the cluster shared five CPUs of a machine with a load average of 90, which allowed two pool threads. Three alternating runs; each row includes those above it.

| Change | Avro, µs | Of that the reader | JSON, µs | Of that the reader |
| --- | --- | --- | --- | --- |
| None | 5.2, 5.8, 5.4 | 2.1 to 2.3 | 4.3, 4.1, 3.8 | 1.5 to 1.7 |
| Records without the event's JSON text | 4.7, 4.7, 4.1 | 1.6 to 1.9 | 3.7, 3.2, 2.6 | 1.1 to 1.5 |
| An expression that is only a path skips the evaluator | 4.3, 3.8, 4.2 | 1.6 to 1.7 | 2.9, 2.6, 2.6 | 1.1 to 1.2 |
| Avro's selected fields by a merge of two sorted lists, instead of hashing | 3.6, 3.2, 4.1; again 3.6, 3.7, 4.2 | 1.4 to 1.7 | | |

The last gain is within the noise. The profile is now flat: libavro and its callbacks are a quarter, and no other function has more than 7%.

## Records without JSON text

The mapper wrote each event as JSON and parsed it, so that the event rules exist once. They still do. The parser validates an entry's shape when the mapping is compiled, and its record becomes the entry's template.
For each message, the mapper sets the values through two functions that the parser itself uses: one converts a value to a declared type, and one checks and encodes a record.
Any other value, such as a date for a string property, a wrong type or over 4 KiB of strings, sends its event through the text as before, which also gives every error its message.
`RecordEqualsThatOfTheEventText` compares both ways for each pair of value and type.

## Threads

The reader polls, appends and frees each message, which takes about 0.65 µs, and converts its share in between. With T pool threads and 2.6 µs of conversion, it needs 0.65 + 2.6 ÷ (T + 1) µs for an Avro message.

| Gateway | Pool threads | Cores at 400,000/s | Reader thread | Reader's limit |
| --- | --- | --- | --- | --- |
| 3 cores | 1 | 1.5 | 78% | 510,000/s |
| 8 cores | 4 | 1.5 | 47% | 850,000/s |
| 14 cores or more | 7 | 1.5 | 39% | 1,000,000/s |

This table is calculated. The pool's limit rose from three threads to seven, and a chunk wakes one for every 192 messages, so a slow topic pays for none.

| Option | Verdict |
| --- | --- |
| Poll the next chunk while the pool converts | At best 1.2 million/s with three threads. The session's verdicts about gaps and truncation would run ahead of the messages, on a path that the simulation omits. Not built. |
| `rd_kafka_consume_batch_queue` | Would save a lock and a clock read for each message, about 4% of the profile. Not built. |
| Decode Avro without libavro | It would be a decoder of our own. |

## At 400,000 messages/s

`scripts/bench --profile checkout --flagged-accounts 1000 --scale 0.01 --partitions 6 --replicas 1 --storage-nodes 3 --gateways 1 --query-rate 0 --event-rate 400000 --seconds 10 --no-check --kafka --kafka-format avro`,
alternately, on the CPUs of a busy machine that were free at each start. The gateway's cores include TLS and the driver's confirmations.

| Version | CPUs | Messages/s | Gateway cores | Reader thread | Acknowledgement p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 18, 21, 11 | 399,594; 399,344; 374,374 | 2.56, 2.57, 2.31 | 77%, 78%, 69% | 82, 69, 860 ms |
| After | 18, 14, 11 | 398,467; 400,000; 382,570 | 1.84, 1.84, 1.78 | 48%, 47%, 52% | 65, 49, 680 ms |

Other work took the CPUs during the last pair. It also spoiled the only JSON run (297,152/s on 1.07 cores) and an attempt at 700,000/s, in both of which the driver waited for the brokers. So the highest rate is not measured.
A live message costs 4.6 µs, more than the calculation's 3.8. **A gateway of four cores meets the criterion, and one of three does not.**

**Decision: one gateway suffices, and the partitions are not shared.**

## On an idle machine

Single runs of `c44e3742` on 32 cores, shared with three brokers, the registry and the driver. The brokers and the cluster share one disk.

- **The rate**, with `--scale 0.05` on 60 partitions × 3 replicas and one gateway: 400,000 messages/s for 8 s took 1.85 gateway cores, with the reader thread at 47% and an acknowledgement p99 of 56 ms.
  A run of 15 s ended in a stall of 1.4 s, and so averaged 375,000/s. That resembles the stall at the end of a broker's log segment.
- **Kills:** `--profile checkout --scale 0.1 --kafka --kafka-format avro --query-rate 3000 --event-rate 250000 --seconds 40 --fault kill-consumer+broker+registry`.
  None of 43,891 checked answers was wrong, and no event was lost or repeated. Staleness reached 13.8 s, and 41% of the checkouts failed, most with `STALE_SNAPSHOT`.
  The source had not caught up by the end, because a second stall of several seconds began 17 s after the restarts; gateways then reached no leader with a quorum. The [likely cause](../bugs/R18-second-stall-after-kafka-faults.md) is the end of the brokers' log segment.
- **Files:** `scripts/bench-import --runs 1` took 5.13 s for the CSV file. Parquet took 4.55 and 4.65 s as pyarrow and DuckDB write it, and 4.04 and 5.00 s with one row group.
