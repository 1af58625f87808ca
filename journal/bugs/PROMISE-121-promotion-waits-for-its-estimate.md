# PROMISE-121: a promotion waits for a page that would fit

**Found by.** A model tester of the fix of CRASH-73, which caused it.

**Symptom.** With 60 partitions on three storage nodes of one host, each with its own disk of 256 MiB, one value of 700 KB stops a promotion and all later ones. The status does not name it.
The indexes stay partition-local, so answers are correct but slower.

**Cause.** The charge is an upper estimate, and assumes that the nodes of a host share a file system. Here it is 270 times the value's size, of which 60 are needed.

**Fix.** The fix of CRASH-77 removed the case of a page that fits its estimate only once. From cluster version 5 on, the leader also tells each storage node the amplification of its own
file system, which leaves out the servers of its host that report another one. A server without a report still counts. The charge itself stays, because without it a promotion can stop all ingestion.

**Cost.** Nodes of one host with separate disks admit larger requests near their reserve, as nodes on separate hosts do.

**Test.** `test_long_value_that_fits_is_promoted` fails without the fix.

**Review by a second model.** The fix had raised the test's timeout from 15 s to 60 s and shortened its first sleep from 3 s to 2 s. The test was not wrong, so both are restored.
It passed 20 of 20 runs, two at a time on two CPUs, and fails on 0.3.0. One timed promotion took 2.3 s. Sanitizer builds keep 60 s and were not run: slowness could not fail the former expected failure there.
