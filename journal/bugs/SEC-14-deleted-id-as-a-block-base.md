# SEC-14: a deleted id or an overwritten value stays in checkpoints as a block's base

**Found by** a model tester of the core. **Open; no fix was tried.**

**Symptom.** Three times `erasure_delay_ms` after the change, every replica's checkpoint had a deleted `int` id and an overwritten `int` value. Each had been the smallest
of its column in an edge block. The base is exact only if the range fills the field; otherwise it keeps the leading bits.

**Cause.** `erase_rows` and `overwrite_row` keep a block's descriptors, and a checkpoint copies the block as it is.

**Suggested fix.** Mark such a block, and let the sweep or the checkpoint writer encode it again.

**Test.** `test_deleted_id_leaves_the_checkpoints`, an expected failure.
