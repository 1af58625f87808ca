# CRASH-79: a follower with a slow disk buffered too much of a snapshot

**Found by** `test_snapshot_is_transferred_under_a_memory_limit` on a loaded machine: 1 failure on 0.2.1, then 3 of 16 runs. It looked like a flaky test, and was a fault of the product.

**Cause.** The follower acknowledged each chunk at once, and buffered up to 16 MiB during a write of up to 16 MiB. With the copies of a growing string, that took up to 48 MiB.
The freed pages stayed in the event loop's arena while another thread decoded the snapshot, and the process ended with `std::bad_alloc`.

| Change | Failures | Peak of the other runs, under a limit of 183 to 198 MiB |
| --- | --- | --- |
| None | 3 of 16 | 147 to 174 MiB |
| Purge the heap before decoding | 2 of 40 | 141 to 192 MiB |
| Also delay the reply to a chunk while a full one waits for the disk | 0 of 40 | 140 to 156 MiB |

Refusing the chunk instead would cost an election timeout for each slow write.

**Wrong guess.** Thread stacks, as in TEST-9. The follower had five threads before and after.

**Test.** `SnapshotTransferTest.StalledDiskPausesTheSender`. The cluster test is unchanged.
