# CRASH-28: the console froze or failed

**Found by** a model tester of the console, in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A freeze of 10 to 81 s on megabytes of mixed-direction text | One paragraph was laid out whole, at each redraw | The inspector shortens values like the table. **Show all** makes chunks that are laid out only near the viewport. |
| A freeze on a history entry with 2,000 lines, and an undo of only one field | `execCommand("insertText")` per field | The values are assigned, and Ctrl+Z restores both |
| `INVALID_QUERY` on expansion after a new edge type | Edge counts used the newest schema at an older epoch | The model keeps its epoch's schema, and moves if even that is too new. A missing count shows as `?`. |
| Requests to a paused gateway never ended, and clicks queued | No client timeout, and no signal for the graph | A timeout of `timeout_ms` plus 5 s. Cancel or a failure drops the queue. A moved graph shows its age. |
| `LIMIT_EXCEEDED` on Refresh of a node with a 1 MB id | The id was sent once per edge | Edges refer to a list of ids |
| Wrong line numbers and unnamed parameters in errors | The text was trimmed; the gateway saw only a number | It is parsed as typed, and numbers are checked per parameter |

**Tests.** `tests/console/test_responsiveness.py`.

**Cost.** Right-to-left text is laid out per 2,000 characters.
