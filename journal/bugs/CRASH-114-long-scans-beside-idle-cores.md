# CRASH-114: long scans of a hub time out beside idle cores

**Found by** the [run at full size](../design/time-table-0.3.0.md), once. **Open; no fix was tried, and no test shows it.**

Twelve clients scanned 5 million edges. With a costly predicate, none finished in 10 s. They got about a fifth of a core per replica, while two of three workers idled.
The probable cause is that `background_read_cpu_percent` applies to the single active worker, and that deferred reads do not activate another.
