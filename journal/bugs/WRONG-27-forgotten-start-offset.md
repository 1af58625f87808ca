# WRONG-27: the recovery from a halt moved an unread partition back to offset 0

**Found by.** A model tester of the clients and connectors.

**Symptom.** A source started at `{"0": 0, "1": 20}` and halted. After a `PUT` with `{"0": 2, "1": 0}`, it
applied offsets 0 to 19 of partition 1.

**Cause.** A start offset lived only in the definition until its partition's first batch.

**Fix.** The `PUT` copies each start offset from 1 to the partition's end into the binding, which outlives the
definition.

**Test.** `test_unread_partition_keeps_its_start_offset`.

**Cost.** None.
