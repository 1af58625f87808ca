# PROMISE-97: cancelling the drain of a node with a changed address did not end its moves

**Found by.** A model tester of the operator's tools.

**Symptom.** `nodes add` succeeded, but the node's replica still moved away.

**Cause.** The fixes of PROMISE-77 and CRASH-59 each changed a separate branch of `add_server`.

**Fix.** One branch cancels a drain.

**Test.** `CancelledDrainOfANodeWithAChangedAddressEndsItsMove`.
