# PROMISE-146: the Python scorer gives up a payment beside a healthy gateway

**Found by** a model tester who followed the manual.

**Symptom.** With the first two of three gateways paused, `score_checkout.py` failed after 30 s, and the payment was absent. Against a generated cluster it fails with
`CERTIFICATE_VERIFY_FAILED`.

**Cause.** `http_json.py` has a fixed timeout of 15 s, so two attempts use up the 30 s in which `request_time` is accepted. It does not read `EPOCHGRAPH_CA_FILE`.

**Fix.** The scorer waits 2 s for each attempt, and both Python examples read that variable. Both HTTP scorers now try every gateway of their list; three attempts never
reached a fourth.

**Cost.** None.

**Tests.** `tests/cluster/test_example_scorer.py`.
