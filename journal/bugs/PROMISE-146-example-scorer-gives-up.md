# PROMISE-146: the Python scorer gives up a payment beside a healthy gateway

**Found by** a model tester who followed the manual. **Open; no fix was tried.**

**Symptom.** With the first two of three gateways paused, `score_checkout.py` failed after 30 s, and the payment was absent. Against a generated cluster it fails with
`CERTIFICATE_VERIFY_FAILED`.

**Cause.** `http_json.py` has a fixed timeout of 15 s, so two attempts use up the 30 s in which `request_time` is accepted. It does not read `EPOCHGRAPH_CA_FILE`.

**Suggested fix.** Pass a timeout of about 2 s, as the JavaScript example does, and read that variable.

**Test.** `test_example_scorer_leaves_a_silent_gateway_within_seconds`, an expected failure for the timeout.
