# CRASH-290: a slow schema command stalls the leader repeatedly

**Found by** `test_largest_schema_is_restored` under ThreadSanitizer on a saturated machine, once. An earlier run there had passed after 57 s.

**Symptom.** During the restore of a schema of 1 MiB, the only sequencer's event loop stalled for about 0.8 s every 1.6 s. The restore failed after about 90 s, since its gateway reached no leader.

**Cause.** Not established. Probably the gateway takes each stall for a lost leader, and its repeated command or subscription costs the leader the same time again.

**Status.** Open, and no fix was tried. The test now runs only in the release build and under AddressSanitizer, where it has not failed. That avoids the trigger, and is no fix.
