# CRASH-46: one empty sequencer disk aborted the leader under a memory limit

**Found by** a model tester. The fix of LOSS-24 raised a stream's hashes from 0.4 to 4.5 MB; 0.2.0 has the same fault with ten times the streams.

**How it showed.** With 60 long streams and `RLIMIT_DATA` of 512 MiB, the snapshot had 252 MiB. The leader ended with `std::bad_alloc` when a follower
needed it, and no sequencer could start again.

**Cause.** Only the write of a snapshot was streamed. The sender, the receiver and the start held the whole encoding beside the decoded state.

**Fix.** The leader reads one chunk of the file for each follower. The receiver writes the parts to a temporary file as they arrive, frees its old
streams, and decodes the file. The start decodes chunk by chunk too. Messages and files keep their formats.

**Tests.** `ReceiverWritesPartsBeforeTheLastArrives` fails if the receiver keeps the parts in memory. `TransferContinuesAfterAFullDisk`, `DecodesPartsOfAnySize` and Raft's random schedules
guard the new states. `tests/cluster/memory/test_snapshot_memory.py` transfers and loads a snapshot of 64 MB with 32 MB of spare memory; before the fix a sequencer ended with `std::bad_alloc`.

**Cost.** The leader reads the file twice, and the receiver reads it once more.
