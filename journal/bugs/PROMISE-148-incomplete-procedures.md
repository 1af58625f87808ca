# PROMISE-148: documented procedures omit steps, and an expired certificate is not reported

**Found by** a model tester who followed the manual. **Open; no fix was tried.**

**Symptom.** A gateway with an expired certificate left the status healthy. In 0.3.0, six procedures failed:

- A moved sequencer stays `down` until the other servers restart.
- Checkouts since a backup can be replayed only on a stream, from the scorer's own record.
- The condition for `import --force` ignores deletes.
- Signing fails if the new authority is appended to `ca.crt`, after it has overwritten the key.
- A scorer's token has two lines to delete.
- The Python scorer ignores `EPOCHGRAPH_CA_FILE` (PROMISE-146).

**Cause.** No test follows these procedures, and nothing reads a certificate's expiry.

**Suggested fix.** Correct the pages and test their commands. Report the expiry in a metric and in `problems`.

**Test.** `test_status_names_an_expired_certificate`, an expected failure. The procedures have none.
