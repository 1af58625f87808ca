# CRASH-433: a source aborts gateways with a small `RLIMIT_DATA`

**Found by** a model tester of the Kafka source. Release 0.3.0 has the bug too.

**Symptom.** Three gateways had an `RLIMIT_DATA` of about 207 MiB, which left 100 MiB above the reserve. A source read 100 transactions of 1 MB from one partition.
Each gateway that took it over aborted in `rd_malloc`, until none was left.

**Cause.** A source has several librdkafka clients, each with several threads. Their stacks of 8 MiB count toward that limit although they are not resident, and the memory budget reserves only the source's buffers.
With `ulimit -s 512`, the same run completed. So did similar runs with a limit of 507 MiB. Cgroups count only resident memory, and were not tried.

**Open.** No fix was tried. librdkafka has no property for the stack size, so `scripts/install-librdkafka` would have to set one. There is no test.
