# 2401. A sample passed its own error on to other ages, which were then called measured

**Fixed** for starts without a clock. [Bug 2402](2402-small-clock-steps-set-ages-apart.md) is what is left. **Found** by `lab search --wide`, as `wrong-age` on seed 42633 at 2714f863.

**Showed** as ages 3.3 s short and unmarked, 90 s after the last of some 20 starts in 1970.

**Cause.** [Ages with one guess](../ages.md) are taken to be wrong by one amount. But a difference of under a second was [let pass](354-restarts-shrink-ages.md), and the age called measured.
Later versions did not share that error, and the next start gave them all one guess. A sample that had gathered 1.8 s then moved the right ones by as much, and had them called measured, after which nobody compares them.
Each round could add to the last.

**Fix** (`news/ages.go`), in two rules.

1. A lower bound takes a longer age however little that differs, beyond one hop's error and drift. The second of tolerance is trust in the device's own clock, and a lower bound has had none.
   A delay only makes a notice's age shorter, so bug 354 cannot come back by this.
2. A sample that disagrees still moves all ages with its guess, but vouches only for itself. The others wait for one that agrees.

**What each gains.** [A story](2401-story.patch) has 24 items and four devices, of which three restart 60 times in all, some 3 s apart, while the fourth edits. The table has the worst unmarked age of a run, as the median and the most of 24 runs.

| Rules | Each start loses up to 1.2 s without a clock | Each start steps the clock by up to 0.9 s either way |
| --- | --- | --- |
| Neither | 3.5 s, 7.3 s | 3.0 s, 7.9 s |
| 1 | 0.5 s, 1.5 s | the same |
| 2 | 3.0 s, 6.2 s | 2.6 s, 4.4 s |
| Both (chosen) | 0.3 s, 1.7 s | 2.6 s, 4.4 s |
| Both, and 1 for every guess | not run | 3.1 s, 5.2 s |

The checker failed 8 of the 48 runs with neither, and none with both.

**Cost.** After a start with a wrong clock, marks go one sample later. Runs without a start are as before.

**Tests.** `TestALowerBoundThatIsALittleShortIsCorrected` and `TestASampleThatDisagreesVouchesForNoOtherAge` failed before.
