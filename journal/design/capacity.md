# Work within its reserved space

The log commits on an estimate, and a replica cannot refuse a committed entry. CRASH-59, 75, 76 and 78 were four ways to take space that nobody had reserved.

## Widening

Charging whole blocks had [failed](../bugs/CRASH-75-widened-edge-blocks.md#attempts). Now the charge covers the isolation of the row, which divides its block into three,
and a block widens further only out of a `WideningAllowance`. A write that fits its block's encoding only gains one comparison per branch. The allowance decides the layout alone, so digests and graph hashes stay equal.

Arena bytes per half-edge for an update of every 101st edge with random 64-bit values in new properties, counted in the cases of `widening_test.cc`:

| New properties | List length | Widened | Isolated | Bound in the test |
| --- | --- | --- | --- | --- |
| 2 | 100 | 801 | 528 | 667 |
| 16 | 100 | 6,147 | 1,348 | 1,712 |
| 60 | 100 | 23,151 | 2,408 | 3,402 |
| 60 | 20,000 | 29,911 | 972 | 3,401 |
| 2, wide ids | 100 | 772 | 1,033 | 1,697 |
| 16, wide ids | 20,000 | 8,007 | 1,218 | 2,740 |

What the plan had missed:

- Branches widen too, by 16 bytes per child and column. Without an allowance a branch omits the new ranges, and the parent of an isolated row keeps at most 29.
  Scans then skip none of its blocks by those columns, at most until a restart.
- A list of wide ids gets its index with its first branch. That is charged to memory. Branches and list indexes no longer count as checkpoint bytes, which took the disk cost of that case from 624 bytes to below its bound of 201.
- A merge could widen the checkpoint of an earlier epoch through the old rows of its chain, so it pays for the widest rows. No merge doubles the size.
- Withholding the allowance from all room beyond one reserve stopped a promotion that had fitted. Now it is withheld only beyond four reserves; below, it may overlap a quarter of the reserve.

Still uncharged: the totals of a long list in time order gain a new column once per branch (6,863 bytes per half-edge over the first ten updates of the last case), and blocks of list indexes widen freely.
A replay gets one allowance, so it can isolate rows that the running node had widened. The speed of apply was not measured.

## One disk budget

`DiskBudget` replaces the writers' private formulas with four priorities. A role's next checkpoints or snapshot are a claim, which only checkpoints may use.
The sequencers' log and snapshots, and checkpoints during a replay, are never refused.

A file system's identity is a hash of the boot id, the device number and the size. It does not unite network mounts of several hosts, or subvolumes with their own device numbers.
The leader answers each report with the sum of the neighbors' claims. Subtracting them only in the throttle would not make the nodes write their checkpoints early.

The first version admitted 222 MiB of claims on a disk with 214 MiB free, in a load that began as soon as three nodes had started. Answering every report changed nothing.
A node now assumes that each storage node of its host has grown like itself since its last four answers.

## Moves

A report has each replica's memory and checkpoint size, and the server's room. A test saw a second move start that did not fit. Reports of different ages were the wrong guess:
the size of the replica that had just moved was known only to its former host, which now counts. A gap of one measurement remains if that host reports its drop first. A drain is refused only if one replica fits nowhere: summing all would refuse drains on one host, where each move frees its source.
