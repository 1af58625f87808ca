# WRONG-53: the console's old values of a new match were not those of the baseline epoch

**Found by** a model tester of the console. A score went from 10 to 70 to 90, and the export gave 70 for the epoch at which it was 10.

**Cause.** Elements marked as new were not read at the baseline epoch. Also, the rows of a run that was merged late were labelled with the graph's older epoch.

**Fix.** New elements are read at the baseline epoch too, and keep their mark. One that did not exist then has no old values. Rows carry the epoch of their reply.

**Test.** `test_new_match_is_compared_with_the_baseline_epoch`. **Cost.** Up to two more requests after a move that adds elements.
