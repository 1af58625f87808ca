# WRONG-56: a second timestamp column hid an overlap or an excerpt

**Found by** a model tester of the clients. Two exports with `paid_at` and `card_issued_at` stored 1,000 edges twice. With the role `ingest`, so did 46 rows of two imported
days with a mostly empty `refunded_at`.

**Cause.** The fix of PROMISE-69 tested the shared rows' range of only the first timestamp by name. The check for an excerpt ignored an earlier file unless the ranges of all timestamps overlapped.

**Fix.** Each of up to eight timestamps is tested. An earlier file counts if the range of any timestamp overlaps; every bound must still lie within some file.

**Tests.** `test_second_timestamp_does_not_hide_shared_rows` and `test_role_ingest_refuses_an_excerpt_with_a_sparse_second_timestamp`.

**Cost.** The sample of about a million rows holds up to eight timestamps for each row.
