# WRONG-119: edges of 0.3.0 double if a key column becomes a property before its type is recorded

**Found by** a model tester of the fixes of `import`. 0.3.0 imports a file, a column of `--id-from` becomes a property, and another file is imported. The first command then stores its edges again.

**Cause.** 0.3.0 recorded no types. The other file matches none of its runs, so it records the new type. 0.3.0 has the bug too, as WRONG-97.

**Open.** No fix was tried. Searching the earlier schemas for every command would help the identical one, but not a corrected file. An import before the schema change avoids it.

**Test.** `test_key_of_release_030_outlives_a_new_property` in `tests/known_bugs/test_import_inputs.py` is an expected failure.
