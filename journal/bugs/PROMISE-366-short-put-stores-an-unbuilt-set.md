# PROMISE-366: a `PUT` with a short timeout replaces a set although nothing is built

**Found by** a model tester of the operator's tools, beside PROMISE-322. It was in no release.

**Symptom.** With `timeout_ms=100`, a replacement returned 200 with all its aggregates unbuilt. Conversely, `query-set put` gave up on a long build, and has no option for the timeout.

**Cause.** The wait ended before the first report, and counted a server that had not reported as built.

**Fix.** Only reports, or a second of silence, count. So that a repetition with a short timeout can succeed, the wait checks every 10 ms and takes over the silence that the gateway has already seen.
The error has the field `building_aggregates`, and `query-set put` repeats on it for up to 30 minutes.

**Cost.** The first replacement with a `timeout_ms` below about 120 fails even on a small graph.

**Tests.** `ProposalWithoutReportsIsNotBuilt` and `ShortProposalIgnoresAServerThatIsAlreadySilent`. On a cluster, `timeout_ms=60` gave 200 before and 504 after.
The command's repetition has no test in the suite, since it begins after 10 s.
