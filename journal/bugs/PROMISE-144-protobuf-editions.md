# PROMISE-144: a Protobuf edition was called malformed

**Found by.** A model tester who tried the faults of public reports.

**Symptom.** `edition = "2023";` halted a source with a syntax error.

**Cause.** libprotobuf 3.21 predates editions.

**Fix.** The halt names editions, for a text and for a descriptor. Reading them would be a feature.

**Cost.** None.

**Test.** `UncompilableSchemaIsNotSkipped`.
