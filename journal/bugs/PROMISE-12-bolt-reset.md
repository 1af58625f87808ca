# PROMISE-12: Bolt's RESET did not interrupt a query

**Found in** the project's records (J31). A driver that cancelled a query waited for its result or its timeout.

**Cause.** A session read no message while its query ran.

**Fix.** While it waits, the session scans the buffered messages for `RESET` and cancels the query. The failure makes it ignore the messages in between, as Bolt
requires. A connection buffers 128 KiB, so a `RESET` behind more than that takes effect once the earlier messages are read.

**Test.** `test_reset_interrupts_a_query` in `tests/clients/test_bolt_protocol.py`.

**Cost.** None measured.
