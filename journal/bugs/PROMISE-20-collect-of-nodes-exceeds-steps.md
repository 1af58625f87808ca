# PROMISE-20: `collect` of 170,000 nodes exceeded `max_expression_steps`

## Found by

A model tester of the query engine.

## Symptom

`MATCH (a:Account) RETURN collect(a)` failed with `LIMIT_EXCEEDED`, although the limit is 1,000,000 list
elements.

## Cause

Loading the nodes of a result counted as six steps each.

## Fix

That work is charged to the slice, but not to the limit. The limits on a value's size bound it.

## Test

`LongStep.LoadingAResultTakesNoExpressionSteps`.

## Cost

None.
