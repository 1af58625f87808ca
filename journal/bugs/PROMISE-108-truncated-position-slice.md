# PROMISE-108: `backup recover` lacked positions of an epoch with thousands of streams

**Found by.** A model tester of the fix of LOSS-29; no release has the command.

**Symptom.** Of 7,000 streams that wrote in one epoch, up to 2,319 got their earlier position, without a warning.

**Cause.** The position slice was cut at 256 KiB, while an epoch could have more.

**Fix.** The leader seals an epoch at that size, and the slice is never cut. The manual also says now that only WALs which continue to the recovered epoch make a position exact; the gap
behind an old replica's WAL belongs to LOSS-29.

**Cost.** An epoch holds at most about 4,700 batches of streams with names of 36 bytes, instead of 8,192.

**Test.** `SealsEpochWhoseStreamNamesFillThePositionSlice`.
