# CRASH-27: one sequencer down and another restarted stopped all writes

**Found in** the project's records, and shown by a model tester of histories.

**Cause.** A member could not tell a current disk from an old copy, so every start counted as recovering.

**Fix.** Before each message, the member writes its durable term, vote and last entry to a file in `/dev/shm`. No copy of the disk includes that file. A start
whose disk has all of it has forgotten nothing, and continues as if it had been paused. It keeps its nonce's lineage, so a replacement on another host
still supersedes it (LOSS-5). The nonce also counts restarts, which exposes a machine whose memory was rolled back with its disk.

**Rejected.** A marker of a clean stop on the disk is copied with the disk. The surviving member cannot vouch for it either: it may have been cut off
while the other two committed.

**Tests.** `test_restart_with_a_current_disk_keeps_a_bare_majority` failed before the fix; it also checks that an old copy gets no quorum.
`RestartRecordsAdmitNoOldDisk` runs random schedules, and found a violation when the check of the last entry was weakened.

**Cost and limit.** One small write to memory per changed iteration, and one file per sequencer until the next boot or `cluster stop`. (The first version never
removed them, and the tests left thousands.) After a reboot or in a new container the
member still recovers, since nothing local can tell its disk from an old one; three members then stall while one is down.
