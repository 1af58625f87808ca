# WRONG-70: a start offset above an open transaction was forgotten

**Found by.** A model tester of the Kafka source.

**Symptom.** A `PUT` gave a start offset above the first offset of an open transaction. A `PUT` with `"earliest"` before the transaction ended
made the source apply the messages that the start offset had skipped.

**Cause.** `record_start_offsets` saves no offset past a partition's end, so that it can be corrected. The end was the last stable offset.

**Fix.** For explicit offsets, the `PUT` fetches the high watermark. `"latest"` still resolves to the last stable offset. No attempt failed.

**Cost.** None.

**Test.** `test_start_offset_above_an_open_transaction_outlives_its_definition`, which fails without the fix. For it, the scripted broker's
`ListOffsets` honors the isolation level. It was not run against Apache Kafka.
