# CRASH-433: a source aborts gateways with a small `RLIMIT_DATA`

**Found by** a model tester of the Kafka source. Release 0.3.0 has the bug too.

**Symptom.** Three gateways had an `RLIMIT_DATA` of about 207 MiB, which left 100 MiB above the reserve. A source read 100 transactions of 1 MB from one partition.
Each gateway that took it over aborted in `rd_malloc`, until none was left.

**Cause.** A source has several librdkafka clients, each with several threads. Their stacks of 8 MiB count toward that limit although they are not resident, and the memory budget reserves only the source's buffers.
With `ulimit -s 512`, the same run completed. So did similar runs with a limit of 507 MiB. Cgroups count only resident memory, and were not tried.

**Fix.** librdkafka has no property for the stack size, so `scripts/install-librdkafka` patches its thread creation to 512 KiB.
By a reading of its `alloca` calls, the largest value on those stacks is a SASL password, and a source's definition has at most 256 KiB.
The source's own two threads now use `PoolThread`, whose stack does not count toward `RLIMIT_DATA`.

**Rejected.** Stacks with `MAP_GROWSDOWN` for librdkafka too need a patch of its joins as well, and still count toward `RLIMIT_AS`. A smaller default for the process would shrink the stacks of query threads.

**Cost.** One more patch of librdkafka. Each of its threads still counts with 512 KiB.

**Test.** `test_threads_of_a_source_fit_a_small_data_limit`. Without the fix, the source read nothing in 60 s.
