# R24: a regular expression keeps a thread for up to a minute after its timeout

**Found by** a model tester of the fix of [CRASH-7](CRASH-7-regular-expressions-block-event-loops.md). [CRASH-38](CRASH-38-long-matches-occupy-workers.md) left it open.

**Symptom.** A match of 3 MB of random letters against `[ab]*a` and 3,000 further letters timed out after 1 s. The next long match then got `THROTTLED`.

**Cause.** RE2 has no way to cancel a match. When its lazy DFA fills its memory too often, it falls back to an NFA, which takes the text's bytes times the program's instructions.

**Fix.** RE2 calls a hook when the DFA's memory is full, and another before the fallback. In a long match on a gateway's worker, the first throws if the query is cancelled. The second
throws to repeat the match with `RE2::Set`, which stays with the DFA. A match that never fills that memory is fast, and is unchanged. RE2 is now linked statically, because the shared
library does not export the hooks.

**Rejected.** Refusing a match whose worst case exceeds the remaining timeout: most such matches take milliseconds.

**Cost.** Three matches that overflow the DFA took 5.2 to 6.2 s instead of 2.3 to 2.7 s (one run each, on a loaded machine). The fix relies on RE2 unwinding cleanly from its hooks.

**Test.** `LongStep.SlowMatchIsInterruptibleAndKeepsItsResult`. On a real gateway, the next long match of the symptom succeeded after 0.05 s.
