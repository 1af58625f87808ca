# SEC-6: halt causes showed refused values, and a retired secret decrypted Kafka passwords

**Found by.** A model reader of the project's records.

**Symptom.** Every token, and the log, got the value that had halted a source. After a rotation, the
definition kept its ciphertext under the old cluster secret.

**Cause.** The halt cause quotes the event parser's error. Secrets were encrypted again only if the current
cluster secret had no ciphertext.

**Fix.** Only `admin` gets the text after "is invalid". A gateway also encrypts again if any ciphertext
belongs to a secret that it no longer has.

**Earlier definitions**, including the plain passwords of 0.1.0, are overwritten values in the sequencers' log. A trimmed segment became a spare one, and only
the retirement at start-up or every third of `erasure_delay_ms` (8 hours) removed it. A sequencer now also retires its segments after any entry that changes a source's definition.

The guess that an upgrade left the password of 0.1.0 for hours was wrong: with default settings it left the fixture's files after 126 s, because of the retirement at start-up.
The hours applied to a definition that was replaced later than that, as by a `PUT`, or by the last gateway of a rolling restart.

**Open.** The entry stays until the log is trimmed past it. It cannot be rewritten, because the hash chain covers it, and a lagging sequencer may still need it.
An earlier trim would end `at_epoch` within `retention_ms` after a restart. A password that was on a disk in plain text should be changed anyway.

**Test.** `test_only_an_admin_reads_the_values_of_invalid_messages`, `RetiredSecretDecryptsNothing`, `test_plain_password_of_a_release_is_erased` and
`test_replaced_definition_is_erased_before_the_erasure_delay`. `tests/known_bugs/test_remaining_rows.py` has the open case.

**Cost.** `problems` and the log name the offset, but not the reason. After a `PUT` or `DELETE` of a source, each sequencer allocates its log segments anew.

**The same in the status.** A stream's `last_error` quoted the refused value to every token. Other roles than `admin` now get only its time and code
(`test_only_an_admin_reads_the_value_of_a_refused_event`).
