# PROMISE-107: Bolt's RESET does not interrupt a query behind large pipelined messages (open)

**Found by** a model tester of Bolt, with a raw client. A waiting `RUN`, a second `RUN` of 200 KB and `RESET` left the first query
running until its timeout. With 70 KB it was cancelled. It was not shown with a driver.

**Cause.** A connection stops reading once 128 KiB of input wait behind a query, so `has_queued_reset` does not see the `RESET`.

**Why it is open.** Before a `RESET` arrives, the queued messages must be kept, since they run if none comes. Any bound on that
memory hides a later `RESET`. A higher bound moves the threshold, and lets waiting queries exhaust the input budget, which closes
connections. No change was tried. The query's timeout still ends it, and `docs/bolt.md` states the limit.

**Test.** `tests/known_bugs/test_bolt_reset.py`, a strict expected failure.
