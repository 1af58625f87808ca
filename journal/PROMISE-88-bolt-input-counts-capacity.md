# PROMISE-88: Bolt connections are closed below the documented limit on input

**Open.** An unreleased regression from 94fc600, the fix of CRASH-58.

**Found by** a model tester of the limit on Bolt input. On a gateway with 250 MiB available, four clients each sent a message of 9 MiB at once, 36 MiB against a limit of 64 MiB.
In two runs, 3 and 4 of 20 queries lost their connection; with 2,000 MiB available, none did.

**Cause.** `Session::get_incoming_bytes` returns the buffer's capacity, which doubles as it grows, and the stream's buffer is added. The floor in `update_input_limit` is four
times the size of a message.

**Remains.** No fix was attempted. Counting sizes, or doubling the floor, lets input take up to twice the memory, and needs the measurements of CRASH-58 again.

**Test.** An expected failure in `tests/known_bugs/test_bolt_input_budget.py`.
