# WRONG-21: Truncation selected the second midnight, and an override changed other fields

## Found by

A model tester who checked the project's bug reports.

## Symptom

`datetime.truncate('day', datetime('2026-10-25T12:00[Atlantic/Azores]'))` omitted the first hour of the day.
`date({date: date('2027-05-15'), quarter: 1})` was February 14.

## Cause

The result kept the source's offset, which selects the second occurrence of a repeated time. `quarter` kept
the day of the quarter, `year` beside `dayOfWeek` was read as the week year, and a `microsecond` override
dropped the milliseconds.

## Fix

The source's offset counts only if the source is itself a second occurrence on the same date, and never for a
unit of a day or more. `year` and `quarter` apply first and keep the day of the month, as in Neo4j. Truncation
to milliseconds keeps them.

## Test

`DateTimeTest.ARepeatedLocalTimeIsItsFirstOccurrence` and `DateTimeTest.AnOverrideKeepsTheOtherFields`.

## Cost

None.
