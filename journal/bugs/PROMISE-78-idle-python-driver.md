# PROMISE-78: an idle Python driver failed after a graceful restart

**Found by** a model that doubted the manual, which implied that `shutdown_delay_ms` above 10,000 protects auto-commit queries.

**How it showed.** Three gateways restarted in turn with a delay of 12 s. A busy driver had no error. One that was idle meanwhile failed 3 of its next 60 auto-commit queries.

**Cause.** It fetched no routing table during the stop, and kept its pooled connections. The gateway closes them, but the Python driver 6.1 notices that only when it uses one.
No process of that gateway is left to answer there, so no server can prevent it.

**Fix.** The manual and its example set `liveness_check_timeout`. Idle drivers then had no error. Managed transactions retry in either case.

**Test.** `test_idle_python_driver_survives_a_restart`, which fails without that option. **Cost.** One round trip on a connection that was idle for 5 s.
