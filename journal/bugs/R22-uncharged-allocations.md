# R22: uncharged allocations can end a server at its memory limit

**Found by** a model's review of the project's records: a new connection, the receive buffer of a sub-request, a large schema, and an entry that a commit needs.

**One reproduced case.** With `RLIMIT_DATA` lowered to 8 or 12 MiB above its usage while it was paused, a storage node ended with `bad_alloc` while it accepted an epoch. It survived with 4, 16 and 20 MiB.
Probably it charged against its earlier measurement.

**Open.** The decoded parameters of sub-requests are now charged ([CRASH-412](CRASH-412-long-list-ends-a-storage-node.md)). No fix was tried for the other cases.

**Test.** `tests/known_bugs/test_uncharged_allocations.py` is the expected failure. A storage node with 60 replicas is down while a schema with 64,000 edge properties is accepted, and ends with `bad_alloc` when it applies that schema. In one of 145 runs it ended without any message.
