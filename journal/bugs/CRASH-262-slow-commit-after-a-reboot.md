# CRASH-262: slow disks after a short power cut left the time unconfirmed

**Found by** a model tester of the second fix of [R2](R2-small-clock-step-removes-edges.md). No release had the fault.

**Symptom.** All sequencers rebooted for 20 s with correct clocks, and each `fdatasync` took 2.2 to 2.5 s for a while. Epoch time then stayed 2 to 5 s behind and unconfirmed, so the status had a problem until an operator acted. Queries and ingestion continued.

**Cause.** A rebooted member takes the time of the last committed epoch. If that was confirmed, the member never adopted the difference to its wall clock, although the commit's delay explained it.

**Fix.** It may adopt a difference up to the time since its first start in this boot, because a majority had started before the epoch was sealed.

**Cost.** Hosts that reboot one after another adopt a common clock error that is no larger than the time they took to rejoin, plus 2 s, within the step limit.

**Test.** `SlowCommitsAfterAShortPowerCutNeedNoConfirmation`.
