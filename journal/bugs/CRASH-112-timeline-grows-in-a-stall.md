# CRASH-112: a gateway grows until it aborts while a partition lacks its majority

**Found by** a model tester of the core. With 24 workers and 380 epochs/s, a gateway that started 16 MiB above its reserve aborted after 283 and 302 s. **Open; no fix was tried.**

**Cause.** Each worker's `TimelineView` keeps about 80 bytes per epoch, and the horizon stands still in a stall. `max_unclosed_bytes` counts only events.

**Options.** Share one timeline among the workers; lengthen the epochs while nothing closes; bound the number of unclosed epochs by the gateways' headroom.

**Test.** `test_gateway_does_not_grow_with_the_epochs_of_a_stall`, an expected failure.
