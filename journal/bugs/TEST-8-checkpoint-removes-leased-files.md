# TEST-8: a test could miss every checkpoint that it meant to stall

**Found by.** A CI run on a loaded machine, under AddressSanitizer.

**Symptom.** `test_stalled_checkpoint_does_not_delay_a_revocation` failed in its set-up with "no stalled checkpoint after 60 s".

**Cause.** The test leased the temporary files of coming epochs, and each finished checkpoint removes those files. Since the fix of PROMISE-92, checkpoints follow each other faster than `retention_ms` in this test.
So after one checkpoint had passed, each further one was of an epoch whose file was gone. A delay of 3 s before the set-up reproduced the failure.

**Fix.** The test also leases the files of the last 60 epochs. Its assertions and timeouts are unchanged. It passes with that delay, and still fails on 0.2.0 at the revocation.
