# PROMISE-67: a list of patterns with Unicode classes no longer fitted the cache

**Found by** a model tester of the fix of PROMISE-29, of which it was an unreleased regression. 60 patterns such as `\p{Lu}\p{Ll}+ spam1` on 300 rows timed out.

**Cause.** Each pattern had its own matcher for each property, so the cache held 42 such patterns instead of 128, and each row compiled the others again.

**Fix.** A thread's patterns share the matchers of their properties; at first only of 16 (PROMISE-73).

**Test.** `RegexTest.ListOfPatternsWithUnicodeClassesStaysCompiled`. **Cost.** Up to 8 MiB more for each thread that matches such patterns.
