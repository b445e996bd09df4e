# 161. Harbor's own load at 640 devices breaks five rules

**Found** by the black box at 41fce4a, in one run.

**Showed** as `unreadable-at-end` twice, and `not-kept`, `refused-appeared`, `repeat-forgotten` and `falsely-superseded` once each. Nothing was lost.

**Cause.** Two are one repeat of a saved write that was told "not saved", which is bug 56. The others are not traced.

**Fix.** Only that of 56. At b333c48 the last four rules held in one run, and the longest repair took 54 s.
`unreadable-at-end` broke 304 times, all in reads that did not wait, since the audit had passed its 60 s on a loaded machine.
`overdue` and `still-catching-up` broke twice each, in answers that took 1 to 3 s. A run on a quiet machine has yet to confirm that the load was the cause.

**Test.** `TestLargePlans/harbor`, marked for those five rules. It needs the machine to itself, so CI does not play it.
