# PROMISE-29: A scan with a large pattern missed the default timeout

## Found by

A model tester of the fix of CRASH-7.

## Symptom

`r.memo =~ '\p{L}{3,20} \d+ Mai'` over 600,000 edges timed out after 5 s. It was an unreleased regression of
the fix of CRASH-7.

## Cause

RE2 spends about 1,200 instructions on each repetition of `\p{L}`. An event loop does not compile so large a
program, so each row went to the gateway at the price of an exception.

## Fix

In a pattern with Unicode properties, the characters beyond ASCII that no class distinguishes share one symbol.
The pattern and each text are rewritten in these symbols, so a class takes a few instructions, and the storage
nodes match the rows. Side by side, one run each, the scan took 0.4 s; with release 0.2.0, 1.8 s.

After 128 consecutive rows with a long evaluation of one expression, a sub-request forwards its further rows
without trying.

## Rejected and open

Forwarding untried rows alone left the scan at 3.7 to 6.7 s. Sharing a large program that a worker has compiled
would keep the worst case of each match, which is charged in advance.

A pattern that is large for another reason, such as `.{1,999}`, or that has over six distinct properties, is still
matched on the gateway.

## Test

`LongStep.RepeatedUnicodeClassesNeedNoWorker`, `LongStep.RowsForALargePatternAreForwardedUntried` and
`RegexTest.ReducedAlphabetMatchesLikeTheOriginalPattern`. The tests of CRASH-7 now repeat `.`, since their Unicode
patterns are no longer large.

## Cost

A text that is not ASCII is copied for each match with such a pattern.
