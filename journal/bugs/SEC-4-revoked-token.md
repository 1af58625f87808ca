# SEC-4: a revoked token kept working

**Found by** model testers of the clients and of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A body sent after the revocation was applied, and `PULL` returned rows | The token was checked only with the headers, and at `RUN` | It is checked again with the complete request, at `PULL`, and whenever a blocked fetch continues. |
| The token worked for as long as a checkpoint stalled | The reload shared the checkpoints' thread | It has a thread of its own. |
| A mistyped line kept the deleted token valid | An invalid file changed nothing | The valid lines apply, and the first invalid one is logged. At startup the file is still refused. |
| By reading: so did an unreadable file | The same | After 10 s all tokens are refused, until the file is readable. |

A query or write that was already running completes. A read of the token file that itself blocks still delays a revocation.

**Test.** `tests/cluster/test_token_revocation.py`; all four fail on 93a4d2e. A unit test asserted that an invalid file
keeps a token that it does not name, and now asserts the opposite.

**Cost.** A second SHA-256 per request, and one thread. A mistyped line revokes its own token, and a lost file stops all clients.
