# WRONG-101: an empty partition value became null

**Found by** a model tester of the operator's tools, and by a model tester who tried faults from public reports. The null also cleared a stored value.

**Cause.** `PartitionValue` represented null as the empty text.

**Fix.** Null is an absent text, and the empty one is a quoted cell.

**Cost.** None.

**Test.** `PartFilesTest.OnlyKnownMarkersAreSkipped`.
