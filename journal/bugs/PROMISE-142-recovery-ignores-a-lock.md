# PROMISE-142: `backup recover` accepted running nodes of another container

**Found by** a model tester of the operator's tools. The command then deleted checkpoints that the nodes were writing.

**Cause.** It asked for the lock's owner, and the kernel reports process 0 for one in another PID namespace.

**Fix.** It takes each directory's lock and holds it, which also keeps a node from starting during the recovery.

**Cost.** The refusal comes after the 5 s that a killed process may keep its lock.

**Test.** `test_running_node_of_another_pid_namespace_is_refused` in `tests/cluster/backup/test_recovery_proofs.py`.
