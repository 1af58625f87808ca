# CRASH-273: a new UTF-16 file was refused as an appended one

**Found by** a model tester of `import`, in the unreleased fix of [R13](R13-key-of-two-shards.md#files-that-add-to-a-sum-again).

**Symptom.** After a summed file whose only row was `1,1`, without a line break, the file with `1,10` was refused in UTF-16, and loaded in UTF-8.

**Cause.** A zero byte counted as a line break, but every ASCII character has one in UTF-16.

**Fix.** The nearest nonzero byte on either side decides. Comparing the converted text would make a file's identity depend on `--encoding`.

**Cost.** None. A character with the byte 0x0A or 0x0D at that offset still counts as a line break; `--run` loads such a file.

**Test.** `test_prefix_of_a_utf16_file_ends_at_a_line_break` in `tests/cluster/imports/test_import_records.py`.
