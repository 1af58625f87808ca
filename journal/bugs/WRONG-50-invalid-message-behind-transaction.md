# WRONG-50: a node delete passed an invalid upsert behind an open transaction (never released)

**Found by.** A model tester of the fixes of CRASH-30 and LOSS-28.

**Symptom.** The replay of the upsert, after a schema change, re-created the deleted node.

**Cause.** The merger treated an invalid message as naming no node, so it commuted with all others. The replay then used
the merged order.

**Fix.** In a source without a mapping, no message passes a blocked invalid one, and no invalid message passes a blocked one.

**Test.** `test_invalid_message_keeps_its_order_behind_an_open_transaction`.

**Cost.** With such a message, the source waits for the transaction, as in 0.2.0.
