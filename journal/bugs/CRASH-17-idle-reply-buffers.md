# CRASH-17: idle connections kept their reply buffers

**Found by** a model tester of resource limits. Each pooled connection kept 1.5 MiB, and the 1,289th ended a server that had 2 GiB.

**Cause.** A stream freed an empty buffer only above 2 MiB. OpenSSL's memory buffers never shrank, and neither did the read size.

**Fix.** An HTTP or Bolt stream frees each empty buffer above 32 KiB, OpenSSL's included, and halves its read size after a short read.

**Test.** `test_idle_connections_release_their_buffers`, over TLS, which fails on 93a4d2e. The original script ends with 46 MiB resident
at 1,500 connections.

**Cost.** An allocation for each large request and reply; not measured.
