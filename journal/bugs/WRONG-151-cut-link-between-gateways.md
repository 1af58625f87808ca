# WRONG-151: a Bolt session's epoch decreases between gateways whose link is cut

**Open. No fix was tried.**

**Found by** a model tester of the fix of [WRONG-10](WRONG-10-bolt-session-after-rollback.md), whose proofs do not cover this case.

**Symptom.** A partition stalls, and two gateways cannot reach each other, although both have a leader. A transaction with `max_staleness_ms` read epoch 81 on the first, and was rolled back.
The next transaction read epoch 19 on the second, whose `/readyz` returned 200. Without the cut, both read epoch 71.

**Cause.** The epoch of an uncommitted transaction travels only between gateways, and a silent peer counts as stopped. 0.3.0 does not send it at all.

**Possible fix.** Send it through the leader, whose probe the first query of each transaction already awaits.

**Workaround.** Commit each transaction, or pass `min_epoch`.

**Test.** `test_transaction_after_a_rollback_with_a_cut_link_between_gateways` in `tests/known_bugs/test_session_epochs.py`. It passes without the cut.
