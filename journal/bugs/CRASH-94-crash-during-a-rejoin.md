# CRASH-94: a crash just after a restart stops writes while a sequencer is down

**Found by** a model tester of the core. **Open; no fix was tried.**

**Symptom.** With one of three sequencers down, another was restarted, and killed up to 10 ms after the election. No leader was elected again, in 7 of 7 runs. The status
named no cause, and `trust-sequencer` did not help.

**Cause.** The leader has appended the nonce of that start, but the restart record advances only when the member applies the entry. The next start has the same restart
count with other random bits, so candidates take it for rolled-back memory and discount its vote.

**Suggested fix.** Keep the unrecorded nonces in the restart record, and let a start present its predecessor's. Let a trusted start begin a new lineage, and let the
status name a discounted vote.

**Test.** `test_writes_resume_after_a_crash_during_a_rejoin`, an expected failure. Slow syncs widen the window to about 0.4 s.
