# 161. Harbor's own load at 640 devices breaks five rules

**Found** by the black box at 41fce4a, in one run.

**Showed** as `unreadable-at-end` twice, and `not-kept`, `refused-appeared`, `repeat-forgotten` and `falsely-superseded` once each. Nothing was lost.

**Cause.** Two are one repeat of a saved write that was told "not saved", which is bug 56. The others are not traced.

**Fix.** Only that of 56.

**Test.** `TestLargePlans/harbor`, marked for those five rules. It needs the machine to itself, so CI does not play it.
