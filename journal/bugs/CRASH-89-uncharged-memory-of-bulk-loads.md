# CRASH-89: uncharged memory aborts servers during a bulk load or a restart

**Found by** a model tester of durability.

**Symptom.** Under `RLIMIT_DATA`, `std::bad_alloc` ended a gateway of 256 to 768 MiB that loaded 2.5 million edges without properties into 2 partitions; the peers of a
storage node that returned during a load which did not fit; and a node that restarted with just enough memory for its first checkpoint.

**Cause.** A run reserves 6 times its body, but `RunPacker` keeps 16 bytes for each field of each half-edge. `serve_run_repair` reads and encodes 8 MiB without a charge.
`CheckpointLoad` reads up to three steps ahead without one.

**Fix.** Each of the three reserves its counted size before it allocates.

- The split reserves its routes, each part's fields and texts, the packed pieces, and each message. A refusal is `THROTTLED`. It also needs less: a route has 24 bytes
  instead of 40, and a field 3 to 10 instead of 16, in buffers that do not double. A part looks for repetitions among at most 100,000 distinct strings.
- A repair reserves each part, and replies with those that fit. If none does, it does not reply, and the requester repeats its request.
- A checkpoint load charges each batch before it reads it. It reads ahead, and takes the buffers for direct I/O, only while half of the reserve remains.

**Rejected.** Answering `REQUEST_TOO_LARGE`, so that the loader halves the run. A repeated import must produce the same runs, so their sizes cannot depend on free memory.

**Cost.** A gateway whose free memory is below the split of one run throttles that run until it has more. Near their limits, repairs and restarts take smaller steps.
With the checks of PROMISE-141, the gateway took 8 to 23% more CPU time for 3 million edges in 24 partitions, and none more in 2 (two noisy runs on a shared machine).

**Tests.** `test_small_gateway_loads_short_rows` fails without the fix. `SplitEndsWithARefusedReservation`, `ReadsOnlyThePartsThatFitInMemory` and
`StepEndsAtARefusedBatchAndTheNextOneRepeatsIt` cover the new interfaces. The tester's three scripts pass.
