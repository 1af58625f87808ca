# The empty string is no new id

## Problem

Producers write `""` for a missing device or card. All such events named one node, which linked unrelated cards.

## Options

| Option | Result |
| --- | --- |
| Skip the event | Loses a payment silently. |
| Refuse `""` only if no such element exists | A gateway does not know the graph, and the one existing node is the harmful one. |
| Refuse it in every event | A stored element could never be deleted. |
| **Refuse it in every upsert that can create an element** | Chosen. |

Deletes and upserts with `if_exists` create nothing, so they may name it. A restore sends records instead of events, and keeps such elements.
An event at or below its stream's position is only compared, so a producer that replays one across the upgrade continues.

`test_event_limits.py` starts from a backup that release 0.2.1 made of such elements and their stream.
