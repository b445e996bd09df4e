# 386. An old text that is signed again makes a wiped owner vouch for superseded repeats

**Found** by a model reading the fix of [bug 353](353-repeat-looks-just-checked.md), and shown in the simulator.

**Showed** as "checked 0 s ago" on a repeat that a forgotten edit had superseded, on the owner and on its neighbour. The owner had restarted, and then put another item's older text back on top.

**Cause.** After a start, the time from which a disk vouches follows the corrected ages of the items that it has saved. It followed the items, and so took a successor's older age for time that the clock had missed.

**Fix**, shared with [391](391-fast-start-lets-owner-vouch-for-repeat.md), which has the cost. Such a successor counts as inherited from before the disk, and inherited versions are not followed.

**Test.** `TestAnOldTextThatIsSignedAgainMakesNoDiskSeemOlder` failed before the fix.
