# R23: one fetch of a highly compressed topic exhausts a gateway's memory

**Found by** a model's review of the project's records, as the remainder of [CRASH-10](CRASH-10-compressed-backfill.md). Reproduced with a scripted broker: a response of about
0.5 MiB raised a gateway's peak by 413 MiB, although its queue was limited to 8 MiB.

**Cause.** librdkafka tests its queue limits only before a fetch, and then decompresses all batches of the response. Its queue also counts only the values, not keys or headers.

**Fix.** `scripts/install-librdkafka` changes the source. A partition's result ends after the compressed batch that reaches its share of the queue, or 256 KiB
([1 MiB at first](CRASH-466-second-client-of-a-source.md)) if that is more; librdkafka fetches the rest again, as after a truncated response. A record counts with its whole size.

**Rejected.** `receive.message.max.bytes` bounds the compressed response and each zstd batch, but not their sum. A fetch size that follows the measured ratio fails when the ratio changes.

**Cost.** The discarded part of such a response crosses the network again, which [CRASH-430](CRASH-430-repeated-fetch.md) limits. An upgrade of librdkafka has to carry the change; the script fails if it does not apply.

**Open.** One batch of each partition is still decompressed whole.

**Test.** `tests/cluster/memory/test_kafka_memory.py`. `tests/known_bugs/test_kafka_batch_memory.py` is the expected failure: one batch of 0.3 MiB raised the peak by 307 MiB.
