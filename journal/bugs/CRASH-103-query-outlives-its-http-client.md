# CRASH-103: a query runs on after its HTTP client has gone

**Found by** a model tester of the console. **Open; no fix was tried.**

**Symptom.** A query whose client ended after 1 s ran until its timeout of 60 s, and took 37 s of CPU. So each retry adds load, and the console's Cancel button ends
nothing.

**Cause.** The gateway ignores the close of an HTTP connection with a running request.

**Suggested fix.** Cancel the request's queries when its connection closes, as `DELETE /v1/running-queries/{id}` does.

**Test.** `test_query_ends_when_its_client_disconnects`, an expected failure.
