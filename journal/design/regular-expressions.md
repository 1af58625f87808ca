# Java's regular expressions on RE2

## Problem

Cypher's patterns are Java's, and they were passed to RE2 unchanged. RE2 accepts much of that syntax
with another meaning: `'b' =~ '[a-z&&[^aeiou]]'` was false. Nested classes, `\v`, `\s`, `.`, `$`, `(?i)`, `(?U)`
and octal escapes differ too.

## Options

| Option | Outcome |
| --- | --- |
| A backtracking engine | Rejected: one pattern could block a storage node's event loop for exponential time. |
| Refuse a list of known differences | Rejected: `.`, `\s` and `$` are in most patterns, and an unlisted difference stays silent. |
| Parse Java's syntax and write explicit classes without flags | Chosen. What the parser does not know is an error. |

Two forms are refused although they could be translated, because Java's meaning would silently change
the result of a pattern written for RE2: `[[:alpha:]]`, and `(?i)` with a letter outside ASCII.

## Checks

About 24,000 random patterns per run were matched against 51 texts here and on JDK 25. The first run had
23 wrong patterns, from four wrong guesses: Java does not backtrack into a quantified `\R`; `\v` before
`-` in a class is the single character U+000B; a lone `&` after `&&` has its own rules; and under `(?iu)`
the Kelvin sign matches `[a-z]` but not `[A-Z]`. The first three are now refused. Two further runs had no
wrong pattern among 21,039 that both sides accept. They refused 2,834 that Java accepts; the generator
favours unusual syntax.
