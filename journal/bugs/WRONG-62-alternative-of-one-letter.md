# WRONG-62: `=~` was wrong for an alternative of one letter in both cases

**Found by.** A model tester of the clients and connectors, by comparing random patterns with Java 17. 0.2.0 has it.

**Symptom.** `'CASH' =~ '(?i)ca(\\W|s)h'` was false, and the Kelvin sign matched `(?i)k|x`.

**Cause.** The translation writes such a letter as the class `[Ss]`. Judging by the results, RE2 reads that as a case-folded literal. When it merges alternatives of one character into a class, it
omits the upper case if the class has the lower one, and otherwise adds the Unicode variants.

**Fix.** An alternative that may end in such a literal gets an empty group, so it is not merged. At first every alternative did, which caused PROMISE-106.

**Rejected.** A third, impossible character in each such class would multiply the program of every `(?i)` pattern, and `(k|K)` becomes that class again.

**Other differences.** Apart from `\b` beside letters outside ASCII, which the manual states, another run of the comparison showed one: Java ends a counted repetition at an empty match, so
`(^|a){2}` does not match `a` there. The result here follows the pattern's definition, and the manual now names the difference.

**Cost.** A larger program for each such alternative; not measured.

**Test.** `AlternativeOfOneLetterMatchesExactlyItsTwoCases`.
