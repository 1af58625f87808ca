# WRONG-61: files of other days decided whether a file is an excerpt

**Found by** a model tester of the fix of WRONG-56, of which it was an unreleased regression. With the role `ingest`, an excerpt with an added column was stored twice, and a larger new file was refused.

**Cause.** A timestamp with the same range in every file, such as a card's date of issue, made every earlier file count.

**Fix.** Only files that overlap in all timestamps count for the number of rows. The bounds are compared with those files, and then also with those that overlap in some.

**Test.** `test_role_ingest_does_not_count_the_rows_of_other_periods` covers the refusal; the tester's script covered both cases. **Cost.** None.
