# 112. After nine runs of its owner, a returning backup takes an old version for displaced

**Found** by a model testing real processes from outside.

**Showed** as a deleted record that was kept and copied on, while every reader was told that it had been written over unseen.

**Cause.** A commit names at most eight earlier runs, and a holder took any other for unseen.

**Fix.** Where a commit's ancestry is full, the holder goes by the item's list of writes, and asks its neighbours for that (`custody/descent.go`).
For up to 10 s it neither tells readers nor copies the body. Then it does both, and asks again every 30 s.

**Cost.** Lists are not signed, so an enrolled device that forges one can have a displaced version erased, if the item was since written in nine runs.
With neither the owner nor a holder of the list in reach, the false notice still comes, and lasts until one is met.

**Test.** `TestAVersionFromManyRunsAgoIsNotTakenForDisplaced` in `internal/lab/stories`, which failed before. `TestAVersionThatWasForgottenManyRunsAgoIsStillDisplaced` guards the other side.
`TestABackupReturnsAfterItsOwnerHasWrittenInManyRuns` had the backup drop what undated writes replace; it now keeps what its owner keeps.
