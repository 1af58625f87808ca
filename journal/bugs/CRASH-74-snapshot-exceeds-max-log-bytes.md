# CRASH-74: ingestion stalled once the snapshot exceeded `max_log_bytes`

**Found by** a model tester of the core. With a limit of 16 MiB and five streams of 1.1 million events, a healthy
cluster refused every request for 498 s.

**Cause.** A trim waited until it released as many bytes as the last snapshot took, but the throttle stopped the log
below that size. Only 10,000 empty epochs ended the wait. A disk with less room for the log than a snapshot takes had the same stall.

**Fix.** A trim does not wait once the log has three quarters of `max_log_bytes`. Within two snapshots of the disk
reserve it waits for a sixteenth of the snapshot's size, provided that the snapshot fits.

**Failed attempts.** None.

**Cost.** More snapshots in those two states. Each needs a new trim point, and there is at most one per second.
A disk with room for less than a sixteenth of a snapshot counts as full, and its trim still waits for 10,000 entries. No format changes.

**Tests.** `LogTrimmerTest.SnapshotAboveMaxLogBytesDoesNotStopIngestion` and
`LogTrimmerTest.SnapshotAboveTheDiskHeadroomDoesNotStopIngestion` fail without the fix. Both also check that an idle minute has at most one trim.
