# PROMISE-68: the example producer returned to a failed gateway

**Found by** a model tester of the clients. With one of two gateways paused, the example saved 200 events in 40 s, against 5,000 in 0.6 s.

**Cause.** It changed the gateway with every request, so every second one waited for its timeout.

**Fix.** It changes the gateway only after a failure. **Test.** `test_failed_gateway_is_not_used_again`. **Cost.** None.
