# 45. With both holders gone for good, nobody pins the surviving copies

**Found** by a model reading the journal and the history.

**Showed** in the simulator: 35 minutes after the owner and the backup were lost, two devices had pinned nothing.

**Cause.** A device with a copy does not know who has the backup, and so cannot tell a lost one from one in another island.

**Fix.** A revocation says that the owner is gone for good. Every 5 minutes a device asks its neighbours about its copies of that owner's versions, and pins those
that none has pinned (`custody/adoption.go`). Each then gets a second holder like any backup. Adopted copies stop at half of the budget, as handed-over ones do.

An owner that is only silent looks the same as one in another island. Pinning for it would have every crew copy its whole cache after each long split.
So after 30 minutes its items' last copies in a group are only evicted last, within the tenth of the budget that scarce copies have.

The first version failed its own stories on about 1 seed in 10. One survey whose answers were lost made a third backup, so three in a row must now find none.
And quick reads evicted a scarce copy that the last ranking had not seen in danger, so it is now also protected as its turn comes.

**Cost.** Each group that has a copy of a revoked owner's version keeps two, until a replacement releases them.

**Test.** `ownerless_test.go` in `internal/lab/stories`. The first and the last failed before; the second shows that live backups are not multiplied.
