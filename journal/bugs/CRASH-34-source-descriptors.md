# CRASH-34: sources took all file descriptors

**Found by.** A model tester of the clients and connectors.

**Symptom.** With `ulimit -n 1024`, 40 sources stopped a server in its WAL. They moved on and stopped the
other two.

**Cause.** No budget counted librdkafka's sockets and pipes.

**Fix.** A gateway starts or takes over a consumer only while the clients' share of descriptors has room
(`descriptor_budget.h`). Otherwise the source reports the limit.

**Test.** `test_sources_leave_file_descriptors_free`.

**Cost.** Under a low limit, consumers start a few at a time, and some not at all.
