# TEST-10: a test killed a node twice

**Found by.** A CI run under ThreadSanitizer.

**Symptom.** `test_replicas_supply_the_epochs_that_no_sequencer_has` failed with `ProcessLookupError`.

**Cause.** It killed one sequencer, and later all nodes. The second signal succeeded only while the first process was still a zombie.

**Fix.** `kill_nodes` signals only running nodes. A model tester noted that this alone would hide an unexpected exit, so it also asserts their count.
