# LOSS-19: a mapping skipped every message and looked healthy

**Found by.** A model reader of the project's records. A model tester of the connectors found the comparisons.

**Symptom.** After a renamed field, 10 of 5,000 messages were applied. `value.amount > 100` skipped every
`"500"`.

**Cause.** A null condition counted as false, and a comparison of different types is null or false.

**Fix.** Each comparison of a mapping checks its operands' types. A message that matches no entry is invalid
if a condition was null and read a missing field.

**Impossible.** A condition such as `value.field IS NOT NULL` declares the field optional. A producer that has renamed it
sends the same messages as one that omits it and has added another field, which the mapping asks to skip.
The guard is also the only way to declare an optional field, so any halt or report would apply to correct mappings and leave them no remedy.

**Test.** `ConditionSkipsOnlyWhatItRulesOut`. `tests/known_bugs/test_kafka.py` has the open case.

**Cost.** A topic with messages that lack a tested field needs a guard in `when`.

**Now.** [Reading an absent field is an error](../design/mapping-absent-fields.md), also under `IS NOT NULL`. Only a field that the mapping marks as optional can be renamed unnoticed; each entry has a match counter.

**Avro and Protobuf.** One schema cannot tell a renamed field from one that is added later, but the registry's history can. When a mapping has optional reads, each new schema is compared with eight previous versions.
The source halts if a type has lost such a field, and a new field that the mapping does not read has its Protobuf number or lists it among its Avro `aliases`. Reading the new name is the remedy that the JSON case lacks.
Remembering the schemas that a consumer has seen was rejected: its successor would not halt. It costs up to nine more requests for each schema. A registry that does not list a schema's versions is not checked.

A first fix took any new field for the new name. It halted correct sources when a dropped field was followed by an unrelated one, and was replaced. Without an alias, an Avro renaming
gives the same two schemas as that change, so it stays open, with a test in `tests/known_bugs/test_kafka_mapping.py`.
Tests: `RenamedOptionalFieldIsFoundInEarlierVersions`, `test_fault_of_a_schema_is_never_skipped`, and `test_renamed_optional_field_halts` with Apicurio.
