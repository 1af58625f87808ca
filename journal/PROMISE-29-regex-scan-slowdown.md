# PROMISE-29: A scan with a large pattern missed the default timeout

## Found by

A model tester of the fix of CRASH-7.

## Symptom

`r.memo =~ '\p{L}{3,20} \d+ Mai'` over 600,000 edges timed out after 5 s. It was an unreleased regression of
the fix of CRASH-7.

## Cause

An event loop does not compile so large a program, so each row went to the gateway at the price of an
exception.

## Fix

After 128 consecutive rows with a long evaluation of one expression, a sub-request forwards its further rows
without trying.

## Rejected and open

Compiling a large program once on a worker, and sharing it with the event loops, would remove the rest of that
cost.

## Test

`LongStep.RowsForALargePatternAreForwardedUntried`.

## Cost

The rows still travel to the gateway. Side by side on an overloaded machine, five runs took 3.7 to 6.7 s;
without this fix 10.4 to 11.7 s; with release 0.2.0, 2.2 to 2.4 s.
