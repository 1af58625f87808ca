# CRASH-58: the unprocessed input of many connections ended a gateway

**Found by** a model that followed the note on receive buffers in [CRASH-48](CRASH-48-held-batches-abort-leader.md).

**How it showed.** A gateway with 400 MiB available ended with `std::bad_alloc` at 1,543 Bolt connections that had each sent 192 KiB of a message, and at 1,166 that
had sent ahead of a waiting query. 439 HTTP connections with pipelined requests also took all of that memory.

**Cause.** Bolt counted no connection below 256 KiB and no input buffer, and its limit ignored the process's memory. A paused HTTP connection kept a read of up to 512 KiB.

**Fix.** A second ledger counts each Bolt connection's input from 32 KiB on. Above a quarter of the available memory, and four full messages, the gateway closes those
that have held the most for the longest time. While the large input buffers of all clients exceed 32 MiB, each read takes 8 KiB. The gateway then survived 3,000
connections of each of the three kinds.

**Test.** `tests/cluster/memory/test_receive_buffers.py`; all three cases failed before.

**Cost.** A mutex for Bolt input above 32 KiB, and more system calls for uploads while that budget is exceeded. Each connection still has small buffers of its own, which only
the limits on connections bound. The limits on unsent responses remain fixed.

**A related lead, refuted.** A regular expression with `\p` classes is up to 25 times slower on a text with over 4,096 distinct characters beyond ASCII, because its cache of symbols is
cleared. That work runs on a worker: with texts of 15 KB, other queries waited at most 15 ms, and a timeout of 50 ms was kept.
