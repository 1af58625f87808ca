# WRONG-75: a shortened file left obsolete edges

**Found by** a model tester of the fixes of LOSS-74 to 77. The error for a shortened file advised `--force`, which left the last edges. A return to an earlier, shorter version was not refused.

**Cause.** The error was shared with that for another file's ids, and `check_requested_number` checked nothing for a confirmed reservation.

**Fix.** `refuse_shortened_files` runs in both cases, names the remaining ids, and advises deleting the file's edges first. Release 0.2.0 did not record the row count of a file that it numbered with other types; that advice now requires all earlier rows and states the harm. A repetition without `--first-row-number` is no replacement, and still deletes nothing.

**Open.** In a cluster into which 0.1.0 or 0.2.0 has imported, a return from a longer version that the file does not resemble is accepted. Refusing it also refused unrelated files (PROMISE-120). Expected failure: `test_return_from_a_dissimilar_longer_version_is_refused_after_an_upgrade` in `tests/known_bugs/test_import_limits.py`.

**Cost.** A script that repeats both versions must omit the number of the shorter one.

**Tests.** `test_advice_for_a_shortened_file_leaves_no_edge`, `test_return_to_a_shorter_version_is_refused` and `test_advice_for_an_unknown_row_count_states_its_condition` in `tests/cluster/test_import_changed_files.py`.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
