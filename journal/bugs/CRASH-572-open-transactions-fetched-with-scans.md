# CRASH-572: each scan fetched the other partitions' open transactions again

**Found by** a model tester of the fix of WRONG-465, which caused it. No release has it. One of 200 partitions had a committed transaction of 100 MB, and each had 300 KB of an open one. At 50 MB/s the source needed 227 s and received 7,533 MB.

**Cause.** A scan made its whole request `read_uncommitted`. The other partitions then returned their open transactions, which were discarded and filled the next response again.

**Fix.** That of [CRASH-570](CRASH-570-scanned-bytes-in-memory.md), which also has the cost and the test: scans have requests of their own. The tester's script takes 20.9 s and receives 321 MB (one run). Before WRONG-465 it took 13.1 s and 113 MB.

**Options.** Leaving out only the partitions at their stable offset would leave CRASH-570.
