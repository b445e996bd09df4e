# 3030. An edit with `seen`, `now=ok` and its own key always conflicted

**Fixed.** **Found** by a model testing writes from outside, on real processes.

**Cause.** Such a condition ends as the write is queued, and the version that it named becomes the write's base. A write with its own key already had a base, of 0, which was left standing.

**Fix** (`writing/base.go`). A condition that names the tip makes that the base in any case. It costs nothing, and nothing else was tried.

**Test.** `TestAnEditThatNamesTheTopAsSeenForNowIsNoConflict` failed before.
