# PROMISE-148: documented procedures omitted steps, and an expired certificate was not reported

**Found by** a model tester who followed the manual.

**Symptom.** A gateway with an expired certificate left the status healthy. In 0.3.0, six procedures failed.

**Cause.** No test followed these procedures, and nothing read a certificate's expiry.

**Fix.** Each gateway reports the remaining validity of its chain as a metric, which its status report carries too. So any gateway names all expired ones, without a new wire format.
Only an expired certificate is a problem of the status, because `status --check` gates rolling restarts. An alert gives 30 days' notice.

| Procedure | Failure | Change |
| --- | --- | --- |
| Move a host | The moved sequencer stayed `down`. | The page recommends a replacement, and has the rolling restart for a move with the same id. |
| Restore | `restore` listed the checkouts' reserved stream as one to resume. | It and the page say to send their events again on another stream. |
| `import --force` | The stated condition ignored deletes. | The condition excludes them. |
| Change the authority | Signing failed with an appended authority, after it had overwritten the key. | The page has the commands. Signing writes new files, and renames them on success. |
| Revoke a token | A scorer's token has two lines. | The page has a command that deletes all lines with its digest. |
| The Python scorer | It ignored `EPOCHGRAPH_CA_FILE`. | See PROMISE-146. |

**Not built.** Running servers could adopt a moved server's address. They prefer their file to the log, so that a whole cluster can move; rereading the file would be a feature.

**Cost.** One sample per gateway in each status round. With an expired certificate, `status --check` fails until the last gateway has restarted. The authority's own expiry is not reported, since gateways lack its certificate.

**Test.** `tests/cluster/cli/test_cli_procedures.py` runs the pages' commands. The tests of the status and of `restore` fail with the earlier build; the others test the pages.
