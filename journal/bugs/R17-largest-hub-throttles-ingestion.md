# R17: the largest hub's partition throttles ingestion at three sites (open)

**Found in** the project's records. No new fix was tried.

**Symptom.** Beside 6,000 checkouts/s, 0.3.0 acknowledged 213,000 and 337,000 of 400,000 events/s, with a staleness of 7.6 and 2.9 s.

**Cause.** Not found in [those runs](../design/three-sites-after-the-hot-partition.md). They were not repeated after the later changes to hub scans.

**Suggested fix.** Split a hub by the time that its updates take.

**Test.** None, since the cause is unknown, and only three sites at that rate have shown it. A small cluster that is overloaded until it throttles would show its capacity, not this bug, so none was run.
The probable cause, [CRASH-104](CRASH-104-hub-scans-starve-ingestion.md), has its own journal entry.
