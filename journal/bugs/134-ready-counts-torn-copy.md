# 134. `ready` counts a torn copy, and items in doubt

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** It said ready, and a read then failed.

**Cause.** It went by the list of bodies.

**Fix.** Each body is read once after a start before it is counted, here or in an answer to the crew. One that doubt withholds is not counted, and doubt of any selected item counts as being behind.

**Cost.** The first `ready`, `keep` or `next` after a start reads the selected bodies, and the node waits meanwhile.

**Test.** `TestReadyCountsNoTornCopy` and `TestReadyCountsNothingThatDoubtWithholds` in the stories. Both failed before the fix, and the script now holds. A test in `internal/core` had counted on a copy that a crash tears.
