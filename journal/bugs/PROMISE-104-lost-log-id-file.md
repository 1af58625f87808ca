# PROMISE-104: a storage node that has lost only its file `log-id` stops

**Found by.** A model tester of the core. The fix of LOSS-4 caused it.

**Symptom.** Each start ends with "the cluster was created again". The node should copy what it lacks and serve. Moving its directory away, as the message says, achieves that.

**Cause.** Data without the file counts as data of 0.2.0, which cannot belong to a log that has had an id from its first entry.

**Open.** The message now names the lost file as a possible cause. Two fixes were rejected:

- Trusting the version of the file `identity`. A survivor of an earlier cluster also has version 3 without an id, if it ran this release at cluster version 1. Accepting it would bring back LOSS-4.
- Discarding the data. It may be the only copy of the earlier cluster.

A second copy of the id in each WAL segment would decide it, but changes that format and was not built.

**Test.** `tests/known_bugs/test_lost_log_id.py` is the expected failure.

**Closed.** From cluster version 4 on, `identity` has a copy of the id as its last line, and a start repairs `log-id` from it. The copy is the id itself, so unlike
the file's version it cannot admit a survivor of another cluster. It is removed with the directory's data. A corrupt `log-id`, which used to take the sequencers' id
unchecked, now takes the copy too. The test is `test_nodes_without_the_file_log_id_keep_their_data`.
