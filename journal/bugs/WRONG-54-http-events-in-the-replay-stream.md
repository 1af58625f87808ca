# WRONG-54: a replay overwrote HTTP events of the stream `NAME/replayed-quarantine` (never released)

**Found by.** A model that followed a tester's lead on the fix of WRONG-49.

**Symptom.** After HTTP events for `cards/replayed-quarantine`, a schema change replayed older quarantined messages of the source
`cards` over them: a property went back, and a deleted node returned.

**Cause.** The replay guard omits the source's own streams, and nothing reserved this one.

**Fix.** The leader refuses HTTP events for it if the source exists or has existed.

**Wrong guess.** The first suspicion named `NAME/P`, but HTTP events for such a stream were already refused.

**Test.** `RefusesHttpEventsForTheReplayStreamOfASource`.

**Cost.** A producer that uses this stream name needs another.
