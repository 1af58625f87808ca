# CRASH-114: long scans of a hub time out beside idle cores

**Found by** the [run at full size](../design/time-table-0.3.0.md), once. **Fixed** on one machine; the fix has not run at that size.

**Symptom.** Twelve clients scanned 5 million edges. With a costly predicate, none finished in 10 s. They got about a fifth of a core per replica, while two of three workers idled.

**Cause.** A read stayed on the worker that received it, where `background_read_cpu_percent` paused it for four fifths of the time. That worker therefore never looked busy, and no other became active.

**Fix.** A long read that has waited restarts on [a thread pool](../design/scan-threads.md), which pauses only while its threads are preempted.

**Cost.** The work before the restart is lost: up to 128 slices or 50 ms, or for a read that was alone at first, as much as it has waited. Each such read compiles its own plan.

**Not fixed.** One read still uses one core, so 5 million edges at 3.6 µs each take 18 s however idle the machine is.

**Tests.** `ScanRunnerTest`, `ContentionPacerTest`, and `StorageReaderTest.ReadsExactSnapshotsOnTheThreadsOfLongReads`, which has real threads.
`test_costly_scan_of_a_hub_uses_several_cores` is an expected failure for what is not fixed.
