# CRASH-48: waiting requests and receive buffers ended sequencers

**Found by** a model tester of the memory limits. A model reviewer had noted that receive buffers are charged to no budget.

**How it showed.** Under an `RLIMIT_DATA` of 400 MiB, 160 throttled producers ended one leader after another. One request of 15 MB also ended a leader that
had 8 or 24 MiB available.

**Cause.** The leader compared its waiting batches only with `max_held_bytes`, and copied a batch of any size. A failed allocation of a receive buffer ended
the process.

**Fix.**

- Waiting batches take at most a quarter of the memory that is available without them.
- A batch of 256 KiB or more is refused with `THROTTLED` and `charged_bytes` unless three times its size is available.
- A failed allocation of a stream's input buffer, or of a fragmented message, closes that connection.
- The caches of entries and slices never shrank, so under a small limit they throttled ingestion until the log was trimmed. Each now takes at most a
  sixteenth of the memory limit at the start.

**Tests.** All four cases of `tests/cluster/memory/test_leader_batch_memory.py` failed before the fix.

**Cost and limit.** A leader with under 1 GiB available refuses waiting requests earlier. The receive buffers between nodes are still charged to no budget, so one that just fits
leaves little for other allocations until its message is handled.
