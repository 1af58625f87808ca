# WRONG-563: one old row made a key column text

**Found by** a model tester of the lookup of [WRONG-119](WRONG-119-key-type-of-the-last-release.md#looking-up-the-rows). No release has it.

**Symptom.** 0.3.0 imported before and after a key column gained its property. The first file after the upgrade had one row from before. A repeat of the last command of 0.3.0 then stored all its rows twice.

**Cause.** A row stored as text decided the type, although 0.3.0 had hashed the column in both ways.

**Fix.** Such a file is refused if an edge has the property. A repeat of the last command of 0.3.0 records its type, whether an import or a stream has set the property.

**Rejected.** Text with an `assumed` record would refuse that command permanently.

**Cost.** Rows stored as text need the [search for an edge with the property](CRASH-275-key-probe-timeout.md), once. If a stream has set the property, the import is refused once.

**Open.** Only one type is recorded for a column, so rows that 0.3.0 hashed with the other are stored twice if they are imported again, except by [a command that it ran with the current type](WRONG-580-older-command-repeated-first.md). That is part of WRONG-119.

**Test.** `test_stored_text_row_and_an_edge_with_the_property_are_refused` in `tests/cluster/imports/test_import_records.py`; `step_key_column_with_two_types` with the release binary.
