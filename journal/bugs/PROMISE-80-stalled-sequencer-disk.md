# PROMISE-80: the status was healthy while a sequencer's disk was stalled

**Found by** a model tester of the status.

**How it showed.** `fdatasync` hung on one follower of three. `status --check` passed, and the restart of the other follower then stopped all writes.

**Cause.** The check for lag uses the applied epoch, and a follower applies up to 16 MiB of entries that it has not made durable.

**Fix.** A member whose write has taken 3 s reports that itself, as it does a full disk: `node n2 is low on disk throughput: its sequencer log waits`. That needs no leader.

**Test.** `FollowerReportsItsDisk` in `src/sequencer/log/stalled_disk_test.cc`. It fails without the report.

**Cost.** None.
