# Named time zones

## Problem

A Bolt parameter of 17:00 in `America/Los_Angeles` lost its zone, so `$now.hour` was 1. Zone names had
been left out so that no answer could depend on a server's zone database.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Source of the rules | Compiled into the binary, or the system's `tzdata` | The system's. Rules change several times a year, and compiled ones would need a release each time. Nodes with different versions can disagree in a changed zone; stored timestamps are in UTC and are not affected. |
| Representation | A heap object, or an id in the value | A 16-bit id beside the offset, so a datetime stays inline and is compared as an integer. Ids are local to a process, and messages carry the name. |
| Precision of the local types | Nanoseconds as in Neo4j, or milliseconds | Milliseconds, so that all five types share one representation and conversions lose nothing. |

## Checks

3,150 random expressions around daylight saving transitions and month ends ran on Neo4j 5.26 too.
Apart from the text of zero seconds and trailing zeros, 3,065 agreed, errors included. Neo4j refused 84
that have an answer here, such as `datetime(date(...))`. One differed: Neo4j rounds the `epochSeconds`
of an instant before 1970 toward zero, and epochgraph rounds it down.

The TCK's offset for Stockholm in 1818 differs from that of Debian's database by 19 minutes.
