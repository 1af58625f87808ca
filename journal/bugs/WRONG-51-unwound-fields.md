# WRONG-51: a field of an unwound parameter still matched nothing before a later label

**Found by** a model tester of the fix of WRONG-47: `UNWIND $rows AS row MATCH (n {id: row.id}) MATCH (n:Account)` counted 0 for text ids.

**Cause.** A constant could have fields and then elements, but not the reverse, and a variable could stand for only one constant.

**Fix.** A constant is a path of up to four steps of either kind, and a variable stands for up to eight constants.

**Test.** The last two cases of `tests/queries/typing.cases`. **Cost.** None.
