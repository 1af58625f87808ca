# PROMISE-132: a deleted source still refused bounded queries

**Found by** the simulation, in 2 of 500 seeds with forced threading. After one gateway had acknowledged the deletion of a halted source, another failed a bounded query with "source is halted".

**Cause.** That refusal came from the gateway's own view, which may lack the newest commands. The refusal of an unknown source already waited for the leader's confirmation.

**Fix.** Both wait for it, which takes one round trip. Without a leader, the query fails at its timeout with the same code.

**Test.** `HaltedSourceTest.QueryFailsAtOnceUntilAnotherGatewayHasDeletedTheSource`.
