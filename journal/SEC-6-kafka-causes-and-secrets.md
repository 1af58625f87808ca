# SEC-6: halt causes showed refused values, and a retired secret decrypted Kafka passwords

**Found by.** A model reader of the project's records.

**Symptom.** Every token, and the log, got the value that had halted a source. After a rotation, the
definition kept its ciphertext under the old cluster secret.

**Cause.** The halt cause quotes the event parser's error. Secrets were encrypted again only if the current
cluster secret had no ciphertext.

**Fix.** Only `admin` gets the text after "is invalid". A gateway also encrypts again if any ciphertext
belongs to a secret that it no longer has.

**Earlier definitions**, including the plain passwords of 0.1.0, are overwritten values. The log is trimmed by time too,
so they leave the files within `erasure_delay_ms`; `test_plain_password_of_a_release_is_erased` shows it. A log entry
cannot be rewritten sooner, because the hash chain covers it.

**Test.** `test_only_an_admin_reads_the_values_of_invalid_messages` and `RetiredSecretDecryptsNothing`.

**Cost.** `problems` and the log name the offset, but not the reason.

**The same in the status.** A stream's `last_error` quoted the refused value to every token. Other roles than `admin` now get only its time and code
(`test_only_an_admin_reads_the_value_of_a_refused_event`).
