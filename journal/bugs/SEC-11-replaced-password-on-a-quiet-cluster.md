# SEC-11: a replaced password stayed in the snapshot of a quiet cluster

**Found by** a model tester of the fix of SEC-6.

**How it showed.** After 150,000 events, a source was replaced and ingestion ended. With `retention_ms = 3000`, the old encrypted password was still in all three snapshots after 261 s.

**Cause.** The trimmer omits a trim that would release fewer bytes than the snapshot has. A changed definition only asked the next trim to retire the segments.

**Fix.** A changed definition forces two trims. The first retires the segments, and the second runs once it can pass their end.

**Test.** `ReplacedDefinitionLeavesTheFilesDespiteALargeSnapshot` in `src/sequencer/log/epochs_test.cc` fails without the fix.

**Cost.** Up to two more snapshots on each sequencer for each change of a source.
