# CRASH-498: checkpoints take the spare CPU time that a catch-up needs (open)

**Found by** a model that reviewed [the recovery check](../design/recovery-check.md), and restored its default `retention_ms`.

**Symptom.** All servers share one CPU, at 70% of the capacity. After a pause of a partition for 20 s, a Kafka source was fresh after about 62 s in three runs and 82 s in a fourth, against a limit of 52 s.
In a fifth it was still stale after 84 s, and checkouts failed for 29 s after a pause of 7 s. Those two recorded no CPU times, and the machine was loaded.

**Cause,** from the threads' CPU times in three runs. The storage servers start a round of checkpoints together, and pace it by the disk and the WAL's growth, but not by their own lag.
The round took about 3 s of CPU time within 15 s, and the visible rate fell from 26,000 events/s to the offered 18,000. At a spare 8,000 events/s that is a delay of 10 s.
The run with 82 s also caught up about a tenth below its measured capacity outside of the round.
The 20 s in which the check measures the capacity had no checkpoint. In the run with the highest measured capacity, a round made 29 reads fail within 6 s without any outage.

**No fix was attempted.** A round could wait while its replica lags, but it holds back the horizon and bounds the WAL. That needs tests under overload and full disks, for which the round had no time left.
By a reading of the code, that signal would also miss the measured case: a source's backlog stays in Kafka, so its replicas hardly lag while it catches up.

**Test.** `OUTAGES=20 scripts/check-recovery DIRECTORY kafka.pause-partition` fails, but needs a CPU of its own for minutes.
In CI, the expected failure `test_catch_up_precedes_an_optional_checkpoint` shows that a lagging replica writes a checkpoint of an epoch within its backlog, with a WAL far below `checkpoint_max_wal_bytes`.
It is not strict, since the periodic check of the WAL has to run during the catch-up. It does not measure the delay, or cover a backlog in Kafka.
