# Removing deleted data from the disks

A deleted value stayed readable without a time limit in spare WAL segments, in the unwritten tail of a
reused segment, in the active segment of an idle log, and in a checkpoint that too small a WAL never
replaced.

| Option | Assessment |
| --- | --- |
| Never reuse segments | Every sync would change file metadata again, on the path of each epoch. |
| Zero a segment before its reuse | Doubles the WAL's writes, and covers neither the active segment nor the checkpoint. |
| Retire all segments periodically, and bound the age of checkpoints | Chosen. It costs one allocation of the spare segments and at most one more checkpoint in 5 to 8 hours. |

A record waits one interval for its segment's retirement and another for the checkpoint that releases the
segment, so the interval is a third of `erasure_delay_ms`. A timer alone would never fire on a node that
restarts often. So every start retires the segments, and a checkpoint's age is measured in epoch time.

The test searches every simulated disk for the value after the delay, on an idle cluster.
