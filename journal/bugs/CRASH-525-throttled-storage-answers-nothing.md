# CRASH-525: a storage node above its CPU quota can answer almost nothing

**Found by** the model that fixed [PROMISE-454](PROMISE-454-shedding-under-a-cpu-quota.md).

**Symptom.** The only replica of two partitions had a CPU quota below its load of 2,000 requests/s, each with 16 queries and a timeout of 200 ms. In some runs nearly all requests timed out with `UNAVAILABLE`, and almost none was refused.

| Quota; period | Answered per second: 0.3.0 | Before the fix of PROMISE-454 | After it |
| --- | --- | --- | --- |
| 0.05 CPUs; 20 ms | 698; 736; 1,628 | 0; 404; 265 | Third run only: 6 |
| 0.07 CPUs; 20 ms | 1,647; 1,985 | 1,019; 1,885 | Second run only: 1,538 |
| 0.06 CPUs; 100 ms | 1,503; 1,968 | 862; 1,085 | Second run only: 747 |

The runs took 5 to 6 s on a shared machine. With shedding off, the first two rows had 0 and 46 answers a second in their earlier runs. Version 0.3.0 also has these timeouts, but fewer.

**Cause, by reading.** Once all replicas of a partition have been silent for 25 ms, a statement leaves its slot (`StatementRunner::handle_read_stall`). Neither the concurrency limit nor the shedder's limit counts it then, so the gateway admits the whole load.
Why 0.3.0 suffers less was not found.

**Status.** Open, and no fix was tried. Counting those statements would let one stopped partition get the queries of the others refused (by argument). No test shows it: it needs a cgroup, and differs from run to run.
