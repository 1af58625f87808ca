# LOSS-32: an abandoned source command ran later

**Found by.** A model tester of the clients and connectors.

**Symptom.** `source delete` failed over from a paused gateway, and `source put` created the source again. The
gateway then resumed and deleted it.

**Cause.** The command line repeats a request at the next gateway, and the copies had no identity.

**Fix.** The command line sends a random id and a committed epoch. Each change of a source records its id and
epoch. A copy with the recorded id does nothing, and one that is older than the record is refused.

**Test.** `test_late_copy_of_a_command_has_no_effect`.

**Cost.** Two more requests for each command, and one metadata record for each source name.
