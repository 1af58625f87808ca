# PROMISE-106: a repeated list of alternatives no longer compiled

**Found by.** A model tester of the fix of WRONG-62, which caused it; no release has it.

**Symptom.** `((AD|AE|...),?){1,249}` with 249 codes failed with "pattern too large", and lists of single characters were up to 50 times slower.

**Cause.** The empty group behind each alternative prevented every merge of last characters into a class.

**Fix.** It follows only an alternative that ends in both cases of `k` or `s`, or, once a class may have had a letter only in lower case, in both cases of any letter or in a group.

**Test.** `RepeatedListOfCodesCompiles`.
