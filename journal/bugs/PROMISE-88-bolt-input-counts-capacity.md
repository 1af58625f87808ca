# PROMISE-88: Bolt connections are closed below the documented limit on input

An unreleased regression from 94fc600, the fix of CRASH-58.

**Found by** a model tester of the limit on Bolt input. On a gateway with 250 MiB available, four clients each sent a message of 9 MiB at once, 36 MiB against a limit of 64 MiB.
In two runs, 3 and 4 of 20 queries lost their connection; with 2,000 MiB available, none did.

**Cause.** `Session::get_incoming_bytes` returned the capacity of the message's buffer, which doubled as it grew. The stream's buffer was added, because it held the incomplete last chunk.

**Fix.** `MessageAssembler` holds a partial message in blocks of 16 KiB and also consumes incomplete chunks, so the stream's buffer is freed. The charge is the number of received bytes,
and the memory exceeds it by at most one block. Input that waits behind a query still counts with its buffer's capacity, which docs/bolt.md now says.

**Rejected.** Counting the size of the contiguous buffer, or doubling the floor, lets input take twice the memory that the fix of CRASH-58 allows.

**Cost.** One copy of each message above 16 KiB, on a worker above 64 KiB, and two small allocations for each message. It was not timed.

**Test.** All three cases of `tests/cluster/memory/test_bolt_input_budget.py` fail without the fix. `tests/cluster/memory/test_receive_buffers.py` passes unchanged.
