# R10: an upsert of an edge that has expired only by the clocks keeps its other properties

**Open.** Found in the project's records, as a limit of [reading at an unconfirmed time](../design/unconfirmed-time.md).

**Symptom.** After a power cut, queries hide an edge whose `ttl` has passed by the clocks. An upsert of it before the confirmation brings its old properties back, although an upsert of an expired edge starts anew.

**Cause.** Replicas apply events at epoch time, at which the edge is live.

**A failed attempt.** `EdgeWriter::merge_row` judged the stored row at the later of epoch time and the upsert's own `ttl` timestamp. With producers that share a time server which is two hours ahead,
that removed the properties of a live edge, and the correction did not bring them back. `UpsertAtTheTimeOfWrongClocksKeepsTheOtherProperties` failed with it, so it was discarded.

**No rule that stores one row can work.** A power cut of two hours, and a short one after which all clocks are two hours ahead, give the same clocks and the same events. The first requires a row without the old properties, and the second a row with them.

| Remaining option | Why not |
| --- | --- |
| Refuse such upserts until the confirmation | The leader does not know which edges exist, so every partial upsert of a type with a `ttl` would wait for an operator, also that of a checkout. |
| Store both rows until the gap ends | Not tried. Until then, reads would still be wrong in one of the two histories, but no longer afterwards. Scans, stored aggregates, checkpoints and backups would each need two versions of an edge in one epoch. |

**Workaround.** Confirm the time, or send every property in each upsert, with null for the absent ones. That does not reset a property with a merge rule.

**Test.** `test_upsert_of_a_hidden_edge_starts_anew` in `tests/known_bugs/test_clock_gaps.py` is the expected failure.

## Wrong clocks hide recent edges

**Symptom.** While most sequencers' clocks are wrongly ahead by up to 6.5 hours, queries read at that time, so a `ttl` or a time filter hides recent edges. They return with the correction.

**No fix exists.** In the same two histories, the power cut requires an answer at the clocks' time without an operator, and the wrong clocks require one at epoch time. The inputs are equal, so one answer is wrong.
A refusal, as in 0.2.1, stops scoring after every power cut of over a minute. A step of running clocks equals a pause of the virtual machines in the same way.

**Test.** `test_wrong_clocks_hide_no_recent_edge`, in the same file, is the expected failure.
