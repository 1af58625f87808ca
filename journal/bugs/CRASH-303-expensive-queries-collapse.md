# CRASH-303: the throughput of expensive queries collapsed under overload

**Found by** a model tester of the gateways. 0.3.0 has it too.

**Symptom.** At twice their capacity of 190 to 270 per second, 33 to 37 expensive queries a second were answered.

**Cause.** Their queue was first in, first out, so each started just before its deadline, and its work was discarded.

**Fix.** Once the oldest has spent half its timeout, the newest starts instead. The others time out in the queue, at no cost. The tester's run then answered 125 to 289 in its sampled seconds, on a shared machine.
Refusing a query after half its timeout was rejected: a finite batch of scans that fits its timeout would lose its second half.

**Cost.** Under overload, expensive queries do not start in order.

**Test.** `StatementRunnerTest.NewStatementPassesOneThatHasWaitedForHalfItsTimeout`.
