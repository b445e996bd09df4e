# 1464. A version stays in one crew if its owner is off, or has restarted

**Fixed.** This is the rest of R1.9. The loss of a whole crew is beyond the promise. **Found** by a model reading the journal.

**Showed** in a story. A map is saved, and its owner is switched off or restarts. Another crew then stands beside them for a minute, and gets no pin.

**Causes.** Only the owner placed a version abroad. And all that was saved before its latest start was a backlog, which waits for two quiet minutes.

**Fix** (`holding/abroad.go`). The backlog ends at the folder's first start, which is in the notes. Once an owner has [dropped out](1349-last-copies-evicted.md), its first holder in reach places its new versions, and counts them under `only in group`.

**Cost.** A holder that has not yet been told of a pin abroad makes a second. These are misses with `--crews 8 --seconds 900 --measure-from 300 --seed 51`, one run each. The second build also had the fix of bug 1476.

| | Before | After |
| --- | --- | --- |
| `harbor` | 15.40% | 15.46% |
| `waypoint` | 19.83% | 19.94% |

**Tried before.** With no backlog at all, that `harbor` missed 18.58% against 15.60%.

**The rest.** Nobody stood in for an owner that left with a larger party, or that had not been heard since its holders started. With [four holders](../four-holders.md), one does once a member has been unheard for two minutes. If that owner meets other crews itself, the version gets a second pin abroad.

**Tests.** Both cases of `TestAMeetingTakesAVersionAbroadWhateverBecameOfItsOwner` failed before, and have lost their mark. `TestACrewTellsAndEndsTheRiskOfAnOwnerThatIsOff` and `TestAnOwnerThatIsOffHasNoVersionTakenAbroadAgain` are new. `TestAMeetingTakesAVersionAbroadWhoseOwnerHasStayedOff` has lost its mark too.
