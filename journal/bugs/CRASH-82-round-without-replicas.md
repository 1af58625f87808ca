# CRASH-82: a node without replicas divided by zero

**Found by** the first 1,000 seeds of `simulate` at `85aa2f08`, which ended with `SIGFPE`. Release 0.2.1 has the same division.

**Cause.** A round of checkpoints spaces them by the number of replicas. A node whose last replica had moved away could still start a round, because of the size of its WAL or a short disk.

**Fix.** Such a node starts no round. The server already trims its WAL once it hosts no partition; before that, a checkpoint on its disk may need it. No test but the simulation reaches this case, and its seeds change with the code.
