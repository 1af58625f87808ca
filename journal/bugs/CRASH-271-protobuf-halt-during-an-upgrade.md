# CRASH-271: a Protobuf source halted during an upgrade, and no `PUT` could resume it

**Found by** a model tester of the Kafka source, in the unreleased fix of [WRONG-93](WRONG-93-protobuf-message-index.md).

**Symptom.** 0.3.0 read a Python producer's nested messages correctly. Once its gateway was upgraded, the source halted until the last node was upgraded too.

**Cause.** The halt asks for `protobuf_counts_maps`, which a `PUT` refuses below cluster version 5.

**Fix.** Below that version, the indexes count maps, as on the gateways of 0.3.0. A consumer compiles its mapping again when the version rises.

**Cost.** A Java producer's messages are misread as in 0.3.0 until the upgrade is finished. A Python producer's source still halts then, until one `PUT`.

**Test.** `test_protobuf_indexes_count_maps_until_a_put_can_choose` in `tests/upgrade/test_mapping_steps.py`.
