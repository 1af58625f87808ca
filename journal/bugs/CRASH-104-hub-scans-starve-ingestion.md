# CRASH-104: scans of a hub starve its updates

**Found by** a model tester of the limits. **Fixed.**

**Symptom.** Twelve clients that scanned 50,000 edges of a hub cut its 20,000 updates/s to between 6,000 and 13,000. After 20 s the cluster was up to 14 s behind, and the
hub was not split. The same scans in another partition did no harm.

**Cause.** A scan evaluates a block's predicates under the latch. The writer waited for every such reader in turn, and then applied one step of 40 records. `HubDetector` watched the applied rate, which a saturated partition
never reaches.

**Fix.** After slow readers, the writer gets [a turn without them](../design/writer-turns.md). A hub that saturates its partition for 2 s is split.

**Cost.** Scans of a partition stand still while its writer has a turn, which is at most two thirds of the time. Beside short reads that are slow themselves, all reads of that partition wait for up to 1 ms.
No format or message changes.

**Tests.** `test_scans_of_a_hub_do_not_starve_its_updates` was the expected failure. It is now in `tests/history/scenario_tests/test_hub_scans.py`, with the same workload and limit, and runs alone with the other timing tests.
Without the fix, four ratios were between 6.5 and 14.5 against a limit of 3. `WriterTurnsTest`, `SharedLatchTest` and `HubDetectorTest` cover the rules.

R17, the hub that throttled ingestion at three sites, may have had this cause. That run was not repeated.
