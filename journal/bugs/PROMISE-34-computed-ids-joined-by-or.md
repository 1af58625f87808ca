# PROMISE-34: two computed ids joined by `OR` no longer started the query

**Found by** a model tester of the clients. On 600,000 accounts, `c.id = $payment.card OR c.id = $payment.backup_card` lost to an index scan, and took
505 ms instead of 0.9. It was an unreleased regression of the fix of PROMISE-2.

**Cause.** An `OR` with a later computed value was no longer turned into `IN`, and only `IN` ranks above an index, moves to an earlier `MATCH` and
replaces a hub.

**Fix.** An `OR` of one key or indexed property always becomes `IN`. A start needs all its values before any row, so its alternatives never guarded
each other.

**Test.** The two `kOrToIn` cases of `SpellingTest.RulesKeepTheRowsAndBoundTheReads`.

**Cost.** As in 0.2.0, an error in such a value fails the query also where the `OR` is only a filter.
