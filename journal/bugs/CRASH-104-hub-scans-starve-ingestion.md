# CRASH-104: scans of a hub starve its updates

**Found by** a model tester of the limits. **Open; no fix was tried.**

**Symptom.** Twelve clients that scanned 50,000 edges of a hub cut its 20,000 updates/s to between 6,000 and 13,000. After 20 s the cluster was up to 14 s behind, and the
hub was not split. The same scans in another partition did no harm.

**Cause.** A reader holds the latch for a whole slice, while the writer applies 40 records per turn. `HubDetector` watches the applied rate, which a saturated partition
never reaches.

**Suggested fix.** Share the latch by time, and end a scan's slice when a writer waits. Propose a split by saturation.

**Test.** `test_scans_of_a_hub_do_not_starve_its_updates`, an expected failure.
