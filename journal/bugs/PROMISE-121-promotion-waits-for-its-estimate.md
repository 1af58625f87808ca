# PROMISE-121: a promotion waits for a page that would fit (open)

**Found by.** A model tester of the fix of CRASH-73, which caused it.

**Symptom.** With 60 partitions on three storage nodes of one host, each with its own disk of 256 MiB, one value of 700 KB stops a promotion and all later ones. The status does not name it.
The indexes stay partition-local, so answers are correct but slower.

**Cause.** The charge is an upper estimate, and assumes that the nodes of a host share a file system. Here it is 270 times the value's size, of which 60 are needed.

**Open.** The fix of CRASH-77 removed the case of a page that fits its estimate only once. The reports now have the file system's identity (CRASH-76), but the charge does not use it.
The charge stays, because without it a promotion can stop all ingestion.

**Test.** `test_long_value_that_fits_is_promoted` in `tests/known_bugs/test_index_disk_charge.py` is the expected failure.
