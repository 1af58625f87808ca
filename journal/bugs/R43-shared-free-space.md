# R43: moves count the same free space twice (partly fixed)

**Found in** the project's records.

**Symptom.** Two servers of one host, each with room for one replica, could both be chosen as targets at once. The same held for the space of one file system.

**Cause.** `describe_shortage` compared a replica with the target's last measurement, which lacks what its neighbors' running copies have yet to take.

**Fix.** It subtracts those bytes. Servers share memory if their addresses have the same host and the target's tightest limit is the host's, or if both report a cgroup with the same limit. They share a disk if their file system ids are equal.
An empty spare may be filled only while no neighbor is copying.

**Cost.** With little room, moves to one host run one after another. Separate cgroups with equal limits on one host count as one.

**What remains.** Subvolumes and network mounts have different ids, and containers with addresses of their own look like hosts. A report has only the tightest limit of memory, and sizes are one measurement old.

**Test.** `MoveCapacityTest`; three of its four cases fail without the fix.
`tests/known_bugs/test_shared_free_space.py` is the expected failure, with two overlay mounts of one disk. It passes with bind mounts, which have one id.
