# PROMISE-12: the documents contradicted each other and the brief

**Found by** a model reviewer who listed the project's promises, as 22 pairs of statements (C1 to C22).

**Cause.** Overview pages stated a rule without the exception that its reference page gives, and some sentences had outlived a change.

| Pairs | Fix |
| --- | --- |
| C3 | `guarantees.md` states the bound of 2 s. |
| C11, C12, C14, C15, C16, C17, C19 | The outdated sentence is corrected. C11 could do harm: it called a restart of all gateways safe, although they hold replicas. |
| C1, C5, C6, C8, C10, C13, C18, C22 | The overview links to the exception, or names it. |
| C20, C21 | The changelog links to the exact limits. |
| C2, C4, C7, C9 | They are the bugs WRONG-10 and 11, PROMISE-6, LOSS-24 and CRASH-27. |

The row also covers J31. The query parameter `100000000000000000000`, JavaScript's 1e20, was refused although an event accepts it. An integer
beyond 64 bits is now a float if it has at most 17 significant digits; a longer one is an identifier that rounding would make miss, and is still
refused (`test_parameter_beyond_64_bits_is_a_float_unless_that_rounds_it`).

Bolt's `RESET` has [its own entry](PROMISE-12-bolt-reset.md).
