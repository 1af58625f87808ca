# WRONG-26: The duration between two times of day had days

## Found by

The comparison with Neo4j, once it checked the results of its accepted differences (TEST-2).

## Symptom

`duration.between(time('00:00-03:30'), time('22:00-08:00'))` was `P1DT2H30M`; in Neo4j it is `PT26H30M`.

## Cause

Both times were completed to datetimes, whose offsets put them over 24 hours apart.

## Fix

Two values without a date are measured in seconds.

## Test

`DateTimeTest.DaysFollowTheCalendarAcrossTransitions`.

## Cost

None.
