# SEC-7: a routing table listed an empty address

**Found by** a model tester of the clients. With a gateway that has no `bolt`, the JavaScript drivers failed every query, and the
Python driver sent its token to `localhost:7687`.

**Cause.** The table listed every gateway. **Fix.** It lists only those with a Bolt address.

**Test.** `test_gateway_without_bolt_is_not_listed`, which fails on 93a4d2e. **Cost.** None.
