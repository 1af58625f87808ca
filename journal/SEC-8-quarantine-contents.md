# SEC-8: a `read` token read deleted values in the quarantine

**Found by.** A model reader of the project's records.

**Symptom.** A value that the graph had deleted stayed readable in a quarantined message.

**Cause.** The quarantine is never erased, and its route needs only `read`.

**Fix.** Without `admin`, the route gives only each message's partition, offset and size.

**Open.** A message stays on disk until the quarantine is cleared. An invalid message has no defined
events, so nothing tells a value that the graph has deleted from an equal one that it still lacks. Only an expiry of all
messages would erase the first, and it would destroy the cluster's only copy of the second, which a schema change can
still apply (LOSS-28).

**Test.** `test_only_an_admin_reads_the_values_of_invalid_messages`.

**Cost.** A program that reads the messages needs an `admin` token.
