# WRONG-12: a query missed a write that the same gateway had acknowledged

**Found by** a model that reviewed the code, then shown with pipelined queries on busy workers: five of five
runs failed within 21 writes.

**Cause.** The main loop posts each new epoch to every worker before it acknowledges. A worker that had already
run its posted tasks could still read a newer request from a socket in the same iteration, and chose the previous epoch.

**Fix.** The main loop stores its closed epoch in an atomic before it posts the update. A query reads that value on
arrival, and waits until its worker's timeline has reached it. This also orders two workers' queries.

**Test.** `SessionOrderTest.WorkerWithAPendingUpdateReadsTheAcknowledgedEpoch`. The original script passes 770 writes.

**Cost.** One atomic load per query, and a wait of at most one iteration when the race occurs.
