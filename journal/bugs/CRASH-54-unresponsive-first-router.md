# CRASH-54: an unresponsive first router stops the JavaScript driver

**Found by** a model tester of the clients. **Open in the server; clients can avoid it.** While the first gateway is paused or its host is down, every query fails once the routing table has expired.

**Cause.** The driver asks the routers in the table's order. An acquisition timeout has the code `N/A`, on which `_handleRediscoveryError` throws,
so the driver neither forgets that router nor tries the next.

| Fault | Change | Result of the tester's script |
| --- | --- | --- |
| Host down | The example and the docs set `connectionTimeout` below the acquisition timeout | The driver fails over. |
| Pause | The docs advise a new driver after that error, with a URL that names another gateway than the first | Queries resume 12 s into the pause. Otherwise they fail until it ends. |

**Failed attempt.** Starting each table at a random router let two of three runs of the script pass, but a pause of any gateway then stopped some drivers, and
`test_session_survives_failed_gateways` failed. It was undone. Listing the answering gateway first was rejected: it moves the dependence to the URL's gateway,
where a new driver does not help either.

**Second failed attempt.** With a listen backlog of 0, the kernel stops accepting for a paused process after one connection, so the pause looks like a dead host, and the expected
failure passed. But on a healthy gateway 7 of 100 simultaneous connections then took over 1 s, against at most 0.09 s before, which exceeds the test's `connectionTimeout`.
A paused process cannot shrink its backlog, and a larger one admits that many attempts. It was undone.

No order can fix the pause: a table needs a first router, any gateway can be paused after the table was sent, and the driver then contacts no other.

**Test.** The expected failure `test_driver_passes_a_paused_first_router`. **Cost.** None.
