# CRASH-110: a source never tried the second address of its registry

**Found by.** A model tester of the clients.

**Symptom.** With the first of two addresses down, the source stayed `retrying`, and bounded queries failed.

**Cause.** The resolver returned one address.

**Fix.** A request tries each address until one answers without a server error, starting with the one that last did. TLS still verifies the URL's host.

**Cost.** Up to 3 s for each silent address, also while a node stops.

**Test.** `test_source_tries_each_address`.
