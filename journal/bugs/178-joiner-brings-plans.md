# 178. A device that has left its crew brings its keeps to the next

**Found.** A model testing crews from outside, on real processes.

**Showed.** Every member of the larger crew then kept the other crew's items.

**Cause.** A crew of one always counted as going along whole.

**Fix.** One whose crew has dwindled to itself drops the shared plans when another names it in a crew of three or more.

**Test.** `TestOneWhoHasLeftItsCrewBringsNoPlanToALargerOne` in `internal/plan`. It failed before the fix, and the script that first showed the bug now holds.
