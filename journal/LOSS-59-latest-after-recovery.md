# LOSS-59: a source that was created again after a recovery skipped the outage

**Found by** a model tester of `backup recover`, before its release. The runbook said to create a lost source again; with its original `"start": "latest"` it skipped 600 messages.

**Cause.** No surviving file knows the source, so `"latest"` is resolved anew.

**Still open.** The runbook and the output of `recover`, `verify` and `restore` now require a start before the failure. Nothing enforces that: a source that the
lost epochs had created and one that is new give equal files, and only the second may start at `"latest"`. It is part of what remains of LOSS-29, and shares its expected failure.
