# Four failures in the first full run of cluster version 4

| Test | Cause | Change |
| --- | --- | --- |
| `test_index_that_does_not_fit_waits_across_a_restart` | The merged checkpoint loader stages up to 65,536 values per index, and inserts them at the end without a memory check. With 100 indexes, the node ended with `std::bad_alloc` or stayed throttled. 0.2.1 passed 8 of 8 runs. | Values are staged only if there are at most two indexes. Restarts with more lose that speed-up, which was not measured. |
| `test_hub_split_that_does_not_fit_is_abandoned` | A rate now starts a split after 0.5 s instead of 5 s, so the set-up split the hub before the memory limit. | The test starts the split by the hub's degree, after the limit. |
| `test_reads_succeed_while_an_idle_partition_resumes` | By reading: the gateway kept a partition's stall report until the next health update, although it knew a later durable epoch. A bounded read then chose an unclosed epoch, and failed at once. | Such a report no longer counts. |
| The history `disks` | One request got `INTERNAL`, "the request was not answered". By reading: a node whose sync had failed destroyed its pending requests while a worker still served the connection. The logs were lost, so this is not proven. | That error is now a retryable `UNAVAILABLE`. |

**Wrong guess.** That tests which pass on an overloaded host, built with `-O1`, pass on an idle one. The first two had done so, and failed 12 of 16 runs in the release build.

In the next run, `storage_file_fuzzer` found that a checkpoint's catalog could name a time property that does not exist. The loader now checks the new property and label indexes of version 4.
