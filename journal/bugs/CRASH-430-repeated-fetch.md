# CRASH-430: a source with a small queue never caught up with a compressed topic

**Found by** a model tester of the Kafka source, in the unreleased fix of [R23](R23-compressed-fetch.md).

**Symptom.** With a queue of 4 MiB, as on a gateway with little memory, the broker sent 260 MiB for a backlog of 5 MiB. Under a fetch quota of 2 MiB/s, a topic of about 0.3 MB/s
(10 MB/s decompressed) fell from 15 to 54 s behind within a minute. Before that fix, the source was fresh after 4 s.

**Cause.** Each fetch asked for the partition's full share, although only its first batches fitted into the queue. `FetchSizer` never goes below the default share, and counted the discarded bytes as poorly compressed ones.

**Fix.** After a result that reaches the limit, librdkafka asks for twice the bytes that it used, and at least 16 KiB. Each other result doubles that size, up to the share. The same backlog takes 13 MiB, and the source is fresh after 4 s.

**Options.** A smaller share in `FetchSizer` needs a new connection for each change, and applies to all partitions.

**Cost.** A third change to librdkafka's source. A backlog whose fetches reach the limit still crossed the network 2.2 to 2.8 times.

**Test.** `test_fetch_size_follows_the_decompressed_part` in `tests/cluster/memory/test_kafka_memory.py`.
