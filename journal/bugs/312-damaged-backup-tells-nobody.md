# 312. A damaged backup that has no partner tells nobody

**Found** by the search, on 2 seeds in 15,000, once the checker timed every repair.

**Showed** as a version on one device for over two minutes, beside the device that had dropped it.

**Cause.** A backup that found its body damaged told only its partner. It had none on record, while the owner still counted on it. So the owner learned of the loss only at its next audit.

**Fix.** The owner is always told too (`custody/arrivals.go` `noticeDamage`).

**Test.** `TestADamagedBackupThatHasNoPartnerTellsItsOwner` in `internal/custody`, which failed before.
