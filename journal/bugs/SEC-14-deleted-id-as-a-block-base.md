# SEC-14: a deleted id or an overwritten value stays in checkpoints as a block's base

**Found by** a model tester of the core.

**Symptom.** Three times `erasure_delay_ms` after the change, every replica's checkpoint had a deleted `int` id and an overwritten `int` value. Each had been the smallest
of its column in an edge block. The base is exact only if the range fills the field; otherwise it keeps the leading bits.

**Cause.** `erase_rows` and `overwrite_row` keep a block's descriptors, and a checkpoint copies the block as it is.

**Fix.** Before the checkpoint writer copies a block, it checks that each base follows from the column's width and the rows that it writes. Otherwise it encodes these
rows again. A mark on changed blocks would miss the stale bases in the checkpoints of earlier releases. A field's width, which is the bit length of a former range, remains.

**Cost.** A checkpoint or copy computes the range of each column with a nonzero base, and encodes again the blocks whose range has changed since their creation.

**Test.** `CheckpointTest.RemovedValueDoesNotRemainAsTheBaseOfABlock`. The tester's script passes.
