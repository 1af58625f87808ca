# PROMISE-85: a gateway on an empty disk listed running nodes as down during an election

**Found by** a model tester of the recovery runbook.

**Cause.** A node without a log id accepts only consensus messages until a sequencer commits, so the status replies of its peers were dropped.

**Fix.** It accepts the two status replies too; they carry no data of the graph. The remedies now name `epochgraph backup recover`.

**Test.** `test_gateway_with_an_empty_disk_names_the_wait` in `tests/cluster/membership/test_election_status.py` fails without the fix.

**Cost.** Until such a gateway has joined, its status can show a survivor of an earlier cluster.
