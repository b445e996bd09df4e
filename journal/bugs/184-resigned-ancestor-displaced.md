# 184. A version that was signed again is displaced by its own successor

**Found** by a model testing real processes from outside.

**Showed** when a wiped owner met the holders of two forgotten edits one after the other.

**Cause.** The first edit's new commit is no ancestor of the second's, and only a version that the disk had first signed counted as seen.

**Fix.** One that was signed again counts too, if all its writes led to the top.

**Test.** `TestAVersionThatWasSignedAgainIsNotDisplacedByItsOwnSuccessor` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
