# LOSS-61: a replayed node delete removed a later edge

**Found by.** A model tester of the clients and connectors. The replay of LOSS-28 caused it; no release has it.

**Symptom.** An invalid `delete_node` waited for room in the quarantine, while a later edge of that node in another partition was saved. After the quarantine
was cleared and the schema extended, the edge was gone, without a report.

**Cause.** The barrier behind an invalid message held back only deletes. Clearing restarts the consumer, which read the delete again and recorded the edge's offset as an earlier one.

**Fix.** Behind an invalid message that mentions `delete_node`, the barrier also holds back upserts.

**Rejected.** A barrier behind every invalid message would add a round trip to each, although two upserts commute.

**Cost.** The next upsert waits for the acceptance of such a message.

**Test.** `test_edge_does_not_pass_an_invalid_delete_at_a_full_quarantine`.
