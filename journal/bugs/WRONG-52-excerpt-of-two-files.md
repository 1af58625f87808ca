# WRONG-52: with the role `ingest`, an excerpt of two files was stored twice

**Found by** a model tester of the fix of WRONG-9. One card's rows of two days gave 2,910 edges for 2,880 payments.

**Cause.** The new file's timestamps were compared with each earlier file alone.

**Fix.** Its earliest and latest timestamps may lie in different earlier files.

**Rejected.** One range over all earlier files, which would refuse the backfill of a missing day.

**Test.** `test_role_ingest_refuses_a_file_within_an_earlier_period`. **Cost.** None beyond that of WRONG-9.
