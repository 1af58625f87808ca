# Steps of the wall clock

## Problem

Epoch time was the majority's wall clock, and it never decreases. A host with all sequencers whose clock was a
year ahead for 0.5 s expired every TTL edge, and every new one for the next year. Hosts that share a time
server can fail in the same way together.

## Options

| Option | Result |
| --- | --- |
| The leader bounds each advance by its own monotonic clock | A new leader has no earlier reading. After a restart it cannot tell a week's downtime from a step. |
| Slew toward the wall clock at a bounded rate | At twice the real speed, a virtual machine that was paused for a day answers with a wrong `datetime()` for another day. |
| Stop sealing while the clocks are in doubt | Turns a clock fault into an outage, although the monotonic clock still has the right time. |
| Only an operator can accept a step | A resumed virtual machine stays wrong until someone notices. |
| **Each member filters its own clock, and the majority rule uses the filtered times** | Chosen. Elections need no special case, and the log format is unchanged. |

The filter is an offset from `CLOCK_BOOTTIME`. NTP slews that clock too and it counts suspension, so the
offset changes only at steps. Saved with the boot id, it tells downtime from a step across a process restart.

The delays are a judgement, not a measurement. A small step waits for its own length, so the error is at
most as long as the fault lasted. The wait is then constant at 30 s, which bounds the wrong answers after a
pause. Beyond a week it grows again, because such a step is rarely right and expires most edges.

## Cases that changed the design

- A clock that was stepped back and then corrected looked like a large step forward. Only the part beyond
  the committed epoch time counts now. That also lets a lagging member rejoin the majority at once, and makes
  the operator's confirmation a single log entry with a later timestamp.
- A time namespace shifts the uptime and keeps the boot id, so the saved offset may only lower the time.
- Members that reboot one by one during a step would each have trusted the wrong clock. They now take the
  running group's time.
- Epoch time that was ahead advanced by 1 ms per epoch. At 20 idle epochs a second, that stretched retention
  and TTLs 50 times. It now runs at half speed.

## What remained

After a reboot of all hosts there was no evidence but the wall clock, so an error below 180 days was accepted.
So was any error at the first start on data of 0.1.0, and a wrong step that outlasted its delay.
[LOSS-7](../bugs/LOSS-7-large-clock-steps.md) replaced those rules.
