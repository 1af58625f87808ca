# PROMISE-51: a parameter from 2^63 to 2^64 is refused (not a bug)

**Found by** a model tester of the fix of PROMISE-12: JavaScript writes the float 1e19 as `10000000000000000000`, which is refused, while 1e20 is accepted.

**Why it stays.** That range is also the one of unsigned 64-bit hashes and ids, and at least one in 1,000 of them ends in enough zeros to pass as a float.
Rounded, it would match nothing without an error. The input is ambiguous, so it is refused, and the error now names both remedies.

**Test.** `ValueJsonTest.ConvertsParameters`.
