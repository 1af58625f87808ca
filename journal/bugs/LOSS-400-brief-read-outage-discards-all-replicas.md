# LOSS-400: a brief read outage during a start discards every replica

**Found by** a model tester of the core, in a review of the fix of [CRASH-98](CRASH-98-unreadable-block-prevents-a-start.md), which caused it. No release has it.

**Symptom.** The three storage nodes started while their reads failed with `EIO` for 2 s, as on a shared device. All 10,000 acknowledged events were lost for good.
Before that fix, the nodes stopped, and had every event after the next start.

**Cause.** After 300 ms a failed read counted as corruption, and a node removed its WAL if the topology merely listed another replica. A checksum mismatch proves that
the bytes are lost, but a failed read does not.

**A failed fix.** A storage node discarded an unreadable file only once a peer of each partition offered a copy whose applied epoch advanced, and stopped after 30 s without one.
More retries would only have moved the threshold, and a probe of the device cannot show that an old block stays unreadable. The next tester found [three more losses](CRASH-98-unreadable-block-prevents-a-start.md).

**Fix.** The fix of CRASH-98 is undone, so a failed read stops the node and changes no file.

**Cost.** CRASH-98 is open again.

**Test.** `test_nodes_that_start_in_a_read_outage_stop_and_keep_their_files` fails without the fix.
