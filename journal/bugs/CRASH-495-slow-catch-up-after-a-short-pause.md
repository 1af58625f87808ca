# CRASH-495: one catch-up after a pause of 1 s took 12.6 s (open)

**Found by** [the recovery check](../design/recovery-check.md), in 1 of 68 outages on an idle machine: `kafka.pause-partition` on `a5c72eb0`, with `retention_ms` 5,000. The limit was 10.8 s, or 8.9 s without the relaxations.

**What the history shows.** The pause began 2 s after the saturation that measures the capacity, and left a backlog of 67,000 events.
For 11.5 s, 41,000 events/s became visible. That is the offered rate, and the capacity was 58,000. Then the backlog was gone within 3 s. The run's three longer outages caught up at over 60,000 events/s.
Every failed read of that time named a partition that was behind or did not answer, and none the source. So the storage servers were slow; 3.4 s of their CPU's work are missing.

| Candidate | Finding |
| --- | --- |
| `CatchUpPriority` samples a rate near 0 | Excluded. It exists only for sources with `"counts_toward_age": false`, and a low rate makes those live. |
| The throttle, an election or a restart of the source | The logs have none in that time. |
| A round of checkpoints ([CRASH-498](CRASH-498-checkpoints-delay-a-catch-up.md)) | In a repetition one ran at that moment. With this retention it takes under 1 s of CPU time, so it explains only a part. |
| A slower CPU | Possible. At a constant rate, the CPU time of a repetition rose from 65% to 90% and more for 3 s, in sequencers and storage servers alike. The failed run recorded no CPU times. |

**Attempts to repeat it.** None of 40 such pauses failed the stricter limit, on a loaded machine. 37 of them followed a saturation, and 36 were observed for only 14 s.

**No fix and no test,** since the cause is not established.
