# 3423. Small errors of many starts added up again

**Fixed.** **Found** by CI, as `TestSmallErrorsOfManyStartsDoNotAddUp` on seed 3. The second rule of [2401](2401-sample-passes-on-its-own-error.md) caused it: the story failed on 23 of 100 seeds, and on none of 60 at 68afbae6.

**Showed** as an age 1.3 s short and unmarked, where each start set the clock back by 0.7 s. That is within the promise, but the story allows 1 s.

**Cause.** A difference of under a second was left, and the next start's sample then moved all ages with its guess by two such differences. That put some too far and left others short. An old version then looked younger than a later one, whose sample agreed and vouched for it.

**Fix** (`news/ages.go`). A longer age that is measured and has no blur is taken however little it differs, beyond one hop's error and drift. A delay only shortens a notice's age, so [354](354-restarts-shrink-ages.md) cannot come back by this.

| Option | Seeds of 100 on which the story fails | Worst unmarked age in 2401's story of steps either way: median and most of 24 runs |
| --- | --- | --- |
| As it was | 23 | 2.7 s, 4.3 s |
| Vouch only for ages that are younger by more than their blur | 83 | 3.3 s, 6.7 s |
| Undo 2401's second rule | 3 | 3.2 s, 9.6 s |
| Take any longer age | 0 | 3.2 s, 4.5 s |
| Take a longer age that is measured and has no blur (chosen) | 0 | 2.5 s, 3.5 s |

**Cost.** None on the air. Steps forward are still left, which is [2402](2402-small-clock-steps-set-ages-apart.md).

**Test.** `TestAnAgeThatASmallStepOfTheClockHasShortenedIsCorrected`, and that story.
