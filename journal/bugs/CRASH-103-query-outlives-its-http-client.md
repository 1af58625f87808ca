# CRASH-103: a query runs on after its HTTP client has gone

**Found by** a model tester of the console. **Fixed.**

**Symptom.** A query whose client ended after 1 s ran until its timeout of 60 s, and took 37 s of CPU. So each retry added load, and the console's Cancel button ended
nothing.

**Cause.** The gateway cancelled the queries of a connection that was reset. An orderly close arrives as the end of the input, as a `shutdown` of only the client's output does, and the
gateway kept such a connection open until it had answered.

**Fix.** A request that has run for a second is cancelled once its connection's input has ended, within at most another second.

**Options.** Cancelling at once would break clients that shut down their output after the request, such as `nc -N`. Sending an interim response would tell the two cases apart,
because a closed socket answers with a reset, but clients do not expect one.

**Cost.** A client that shuts down its output gets `CANCELLED` for a query that takes over a second. The end of the input is not seen while the connection's reading is paused, as at `max_pipelined_requests`.

**Tests.** `test_query_ends_when_its_client_disconnects`, and `CancelsOnlyTheLongQueriesOfAClientWhoseInputHasEnded`.
