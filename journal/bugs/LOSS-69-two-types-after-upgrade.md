# LOSS-69: a numbered import of two edge types overwrote edges that 0.2.0 had loaded from an `id` column

**Found by** a model tester of the LOSS-67 fix. After an upgrade, one command numbered a second SENT file and the first REFUND file.
It continued after the SENT numbers, and overwrote two REFUND edges.

**Cause.** The refusal that asks for `--first-row-number` took a reservation of any of the command's types for the answer for all.
A second path skipped that refusal, as a model found by reading: a run adopted a reservation that 0.2.0 had announced but not
confirmed. Its numbers, and those of later files, stayed low.

**Fix.** Each file's type needs earlier numbered rows. If an import without id ranges exists, a run refuses an unconfirmed
reservation below 4 × 10^15 that was there when it started. Marking that reservation would protect only later files.

**Cost.** An announcement does not name its version. So in such a cluster the second refusal also applies to a run of this
version that is concurrent or was interrupted between the reservation's two events.

**Tests.** `test_each_type_needs_a_first_row_number_after_an_upgrade` and `test_unconfirmed_numbers_of_an_earlier_release_are_refused`
in `tests/cluster/imports/test_import_history.py`.
