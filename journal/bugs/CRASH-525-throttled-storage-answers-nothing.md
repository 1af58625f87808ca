# CRASH-525: a storage node above its CPU quota can answer almost nothing

**Found by** the model that fixed [PROMISE-454](PROMISE-454-shedding-under-a-cpu-quota.md).

**Symptom.** The only replica of two partitions had a CPU quota below its load of 2,000 requests/s, each with 16 queries and a timeout of 200 ms. In some runs nearly all requests timed out with `UNAVAILABLE`, and almost none was refused.

| Quota; period | Answered per second: 0.3.0 | Before the fix of PROMISE-454 | After it |
| --- | --- | --- | --- |
| 0.05 CPUs; 20 ms | 698; 736; 1,628 | 0; 404; 265 | Third run only: 6 |
| 0.07 CPUs; 20 ms | 1,647; 1,985 | 1,019; 1,885 | Second run only: 1,538 |
| 0.06 CPUs; 100 ms | 1,503; 1,968 | 862; 1,085 | Second run only: 747 |

The runs took 5 to 6 s on a shared machine. With shedding off, the first two rows had 0 and 46 answers a second in their earlier runs. Version 0.3.0 also has these timeouts, but fewer.

**Cause.** Once all replicas of a partition have been silent for 25 ms, a statement leaves its slot (`StatementRunner::handle_read_stall`). Neither the concurrency limit nor the shedder's limit counts it then, so the gateway admits the whole load.
A temporary switch that keeps the slots confirmed it.

**Version 0.3.0 collapses too.** The script of the table moved the running server into its cgroup, where the standby threads used up part of the quota; that was [PROMISE-526](PROMISE-526-fewer-answers-under-a-cpu-quota.md).
Answers per second before that fix, side by side, as the mean and the range of runs of 4 s:

| Quota; period | Runs | 0.3.0 | Moved into the cgroup | Started in it | Started in it, and slots kept |
| --- | --- | --- | --- | --- | --- |
| 0.05 CPUs; 20 ms | 4 | 346 (0 to 720) | 170 (0 to 341) | 506 (373 to 713) | |
| 0.06 CPUs; 100 ms | 4 | 815 (191 to 1,205) | 209 (0 to 436) | 761 (413 to 1,164) | |
| 0.045 CPUs; 100 ms | 4 | 0 | 150 (66 to 265) | 350 (0 to 587) | |
| 0.05 CPUs; 20 ms | 8 | 97 (0 to 719) | 24 (0 to 196) | | 782 (634 to 986) |
| 0.06 CPUs; 100 ms | 8 | 336 (25 to 923) | 97 (21 to 238) | | 1,120 (957 to 1,306) |

At 0.07 CPUs, where no run of 10 collapsed, 0.3.0 answered 1,708 requests/s, against 1,553 before that fix and 1,558 after it. That difference was not traced.

| Rejected | Why |
| --- | --- |
| Keeping the slots | One stopped partition would get the queries of the others refused (by argument). A fix must tell a throttled replica from a stopped one. |
| Leaving the slot only after the uncapped hedge delay, as in 0.3.0 | Runs without any answer remained. |

**Status.** Open. `tests/known_bugs/test_throttled_storage.py` stops the node for 80 of every 82 ms. In eight runs, 4 to 27% of the requests timed out, and 1 to 2% in four runs with the slots kept. It does not reach the full collapse.
