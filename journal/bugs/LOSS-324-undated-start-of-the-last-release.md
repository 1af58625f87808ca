# LOSS-324: a source of 0.3.0 without a saved position passed an expired tombstone

**Found by** a model tester of the operator's tools, as a remainder of [LOSS-111](LOSS-111-expired-tombstone-after-start-offsets.md).

**Symptom.** A source of 0.3.0 halted at its start offset, after which a tombstone had expired. After the upgrade, a `PUT` added `allow_compaction`. The source became fresh, and the deleted node stayed.

**Cause.** 0.3.0 saved no time for a start, and a `PUT` dates only a start that has changed. A source without positions and without a saved time counted as caught up at present.

**Fix.** That default applies only if no start offset is above 0. Any other source takes the time of its start's `timestamp`, or else of its watermark, as one with positions does. Without either it halts at its first compacted offset.
This also covers a start at `"latest"`. Dating the start at the `PUT` would have missed a source that needs none.

**Cost.** A source of 0.3.0 that has neither read a message nor caught up halts even if its start is recent. The usual `PUT` of its offsets resumes it.

**Test.** `test_start_offset_without_a_position_has_no_caught_up_time` in `tests/upgrade/test_compacted_source.py`.
