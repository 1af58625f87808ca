# PROMISE-61: an idle Bolt connection with TLS delayed a stop

**Found by** a model tester of the deployment. After SIGTERM, a gateway waited all of `shutdown_timeout_ms` and warned of unfinished requests.

**Cause.** `Stream::finish_output` sent the close_notify alert but left it in the output buffer, where it counted as undelivered.

**Fix.** The buffer is cleared. The tester's stop takes 1.4 s instead of 11 s.

**Test.** `ClosedIdleStreamHasNoUndeliveredBytes`. **Cost.** None.
