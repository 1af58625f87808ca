# PROMISE-98: a gateway's first status called a stopped sequencer healthy

**Found by.** A model tester of the operator's tools. 0.2.0 has it.

**Symptom.** For about a second after a sequencer's exit, `status --check` succeeded on a gateway that had just restarted. A rolling restart then stopped the next sequencer.

**Cause.** For a server that had never answered it, the gateway took the leader's older view, in case the connection was still opening. It did so after a refused connection too.

**Fix.** A server is down from the loss or refusal of a connection until it answers.

**Test.** `test_first_status_of_a_gateway_shows_a_stopped_sequencer`.
