# CRASH-56: the source of a slow copy never applied an epoch again

**Found by** a model that followed a tester's lead, in the simulator.

**How it showed.** A copy of 30 s pinned an epoch of its source, whose old versions filled a limit of 12 MiB. The source's next epoch waited for memory, and still did after the copy had ended.

**Cause.** A replica advanced its horizon only after it had applied an epoch. That epoch waited for the memory that the horizon would free. The pins of backups and checkpoints use the same path.

**Fix.** While an epoch waits for memory, the periodic check advances the horizon.

**Test.** `SourceThatASlowCopyHasFilledCatchesUp` in `src/storage/resource_limits_test.cc` fails without the fix.

**Second fix.** Until the copy ended, such a source still waited, and acknowledgements with it. Cancelling the copy would repeat it without end under the same load. A source without
spare memory now serializes the rest of the copy at full speed into an unlinked file (`SpillQueue`), which releases the pin, and sends it from there at the rate limit.
`SourceWithoutSpareMemorySendsASlowCopyFromItsDisk` fails without that, and the expected failure on real processes passed with it. The first test now fills half of the sources' disks, and still fails without the first fix.

**Cost.** One more write and read of the rest of the copy, and its disk space until the copy ends. Writes may be throttled while the file is written.

**Third fix.** If the disk had no room for the file either, the source waited for the rest of a copy at the rate limit. It now sends that rest at full speed.
`SourceWithoutSpareMemoryOrDiskSpaceIgnoresTheRateLimit` shows it, and the expected failure on real processes passed and was removed. The first test now also limits the
sources' bandwidth, so that its copy stays slow.

**What remains.** Such a source still waits while the link or the receiver is too slow for the updates. `SourceThatASlowCopyHasFilledCatchesUp` has that case.
`tests/known_bugs/test_slow_copies.py` has the expected failure, over a link of 2 Mbit/s. It passes if the sources can create their spill files.
