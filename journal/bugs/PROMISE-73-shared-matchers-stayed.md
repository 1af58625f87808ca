# PROMISE-73: an earlier query kept a list of patterns out of the cache

**Found by** a model tester of the fix of PROMISE-67. After any query with 16 other Unicode properties, 100 patterns on 3,000 nodes timed out until a restart.

**Cause.** A thread shared the matchers of its first 16 properties only, and never removed one.

**Fix.** It shares all. Beyond 16, unused ones are removed, and the others count once toward the cache's size.

**Test.** `RegexTest.EarlierPropertiesDoNotKeepAListOfPatternsFromTheCache`. **Cost.** None.
