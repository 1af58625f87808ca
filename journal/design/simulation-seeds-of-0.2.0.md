# Three failing simulation seeds

A run of a million seeds on an unreleased tree had three failures. Seeds change with the code and that commit is gone, so none could be replayed.

| Seed | Symptom | Result |
| --- | --- | --- |
| 33502096 | No leader after a power loss while a fourth sequencer was added | A deadlock with this symptom exists. One voter holds an uncommitted addition of the learner, and only the learner holds the next term's entry. Each refuses the other's side, and the learner could not campaign. A member that refuses a candidate for its log may now campaign. `src/raft/testdata/learner_with_latest_log.txt` fails without that. |
| 37902637 | A sequencer stopped at its start on an old, full disk | A start that must write failed. It now waits for space. `RejoinTest.StartWaitsForDiskSpace` fails without that. |
| 33306356 | A replacement was still recovering after 20 s | Not diagnosed. |
