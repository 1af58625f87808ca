# CRASH-61: a copy never ended if its source was short of memory

**Found by** a model tester of replica copies.

**How it showed.** With the source below an eighth of its memory reserve, the receiver was still `recovering` after 35 s. It never tried the healthy third replica.

**Cause.** Since 25616bc, such a source writes the copy to a temporary file. `SpillQueue` read a chunk back only if the memory guard accepted the charge.
The source kept answering `TransferPending`, so no timeout applied.

**Fix.** The source reads its next chunk even if the guard refuses the charge. The receiver's log buffer still waits for memory.

**Test.** `ReadsWithoutAvailableMemoryOnlyIfTheCheckIsDisabled` in `src/storage/spill_queue_test.cc` fails without the fix. It covers the queue, not the call in `TransferSource`.

**Cost.** Each running copy can take twice the size of a chunk from the last eighth of the source's reserve.
