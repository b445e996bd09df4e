# 861. One state that nobody could explain stopped a district for 50 s

**Fixed**, by [the last step](#the-earlier-state). **Found** in `cairn lab sim storms --seed 7101` at 46c14088, which refused 1.7% of reads as `catching-up`. Nearly all of them came between 1,004 and 1,070 s.

**The trace.** We played that run again with a print of every old gap, and of what its device really lacked.

| Second | What happened |
| --- | --- |
| 1,001 | A device hears a state of another crew's member, 112 m away, over a link that is 58 s old. That has one version more, which it got a second before. The digest reaches 24 changes |
| 1,010 | The version comes by another way. By now the state lacks a change that is 31 back, so it cannot be explained |
| 1,014 | The neighbour is close and hardly heard, so the gap is dated back to its first frame, 71 s ago. The alarm goes out |
| 1,020 | The gap has closed. But all 640 devices are in doubt, and most hold a quote of that state, which they cannot explain either |
| 1,064 | The last quotes lapse |

Of the 15 gaps that counted for over 16 s in those 1,054 s, none lacked anything at its end. Thirteen had a state beyond its digest's reach. Two had a version that the device had skipped.

**Fix in part.** Three rules, of which the first and third remain.

- A gap's last state is looked for among all remembered changes, as [its earlier ones are](773-one-straggler-stops-all-sites.md), and closes the gap when it is found. Before, a neighbour's only state was never kept for that.
- Removed: a first frame dated an alarm no further back than the last included state of a *mate*, a device that stands beside that neighbour and lists it as good. Older news had not crossed that good link either, so the mate's own clock was to answer for it.
- Whoever hears a call, and has lately included a state of the device that is called, says so with an acquittal. That closes the caller's gap once it includes the teller's state. No digest can explain a state with a skipped version, but this is as exact.

The first alone would not do: gaps to such neighbours really lacked a version for up to 11 s, and the alarm comes after 12.
With the first two, 289 s of that seed had six gaps that counted for 13 s or more. All had a skipped version, and one raised an alarm after 50 s of silence, which cost about 900 device-seconds of doubt.

| Other option, judged on paper | Against |
| --- | --- |
| Longer digests | Every beacon pays, and some news is always later |
| A stricter meaning of *close*: fades stretch the measured range from 150 m to 190 | It is a threshold, and the guard against hidden senders rests on it |
| Never date an alarm back to a first frame | The reader's crew would serve an old copy past the minute |
| Notices name the version before, so that none is skipped | About 4 bytes a notice, and two versions can be skipped |

**The second rule broke promise 4, so it is gone.** It relied on the mate's own alarm. If the mate lacks the news too, and its states stop crossing 30 s after the meeting, that alarm never arrives.
The device behind the reader then doubted after 70 or 71 s, on all of 10 seeds in the rig of `news`. Without the rule it does after 47 s. A refused read is better than a stale one.

**What that left.** Fresh news of a close neighbour that had long been hardly heard raised a needless alarm, if its gap stayed open for 12 s. In that rig it did on all 10 seeds.

**Wrong guesses.** We thought that unanswered calls end a gap before its alarm. In `storms`, seven can take over 50 s.
The doubt lasted about as long as 21 calls, so we took the neighbour for one marked as drowned. It was called twice.

**Since.** No whole run of `storms` has been played with the fix, so its share of `catching-up` is not known. Any change draws the run anew. The last two runs below had the second rule, and none has been played without it.

| `storms --seed 7101`, one run each | Played | Alarms | Device-seconds in doubt | Oldest gap that counted |
| --- | --- | --- | --- | --- |
| 46c14088, before its alarm | 646 s | 0 | 32 | 41 s |
| The first two rules | 289 s | 1 | 899 | 51 s |
| All three | 738 s | 0 | 17 | 27 s |

`cairn lab sim large --seed 7301` was played whole at 5e93438e, before the fix. It broke no promise, missed 19.14%, and refused 0.034% of reads as `catching-up`. It took 74 minutes on a shared machine, with three threads, and about 15 GB.

**Tests.** `TestASilentNeighboursOnlyStateIsExplainedOnceItsNewsHasCome` and `TestAGapToASilentNeighbourClosesOnTheWordOfOneWhoIsLevelWithIt` each fail without their rule.
`TestAnAlarmCountsFromAFirstFrame` and `TestAnAlarmComesInTimeThoughAMateWithoutTheNewsFades` guard the promise.

## The earlier state

Counting a mate only while its states still come would not help where the mate fades as the edit is made. The holder itself has to date its news.

**Fix.** A device that is called, or asked for a tally, also tells its state of 12 s before. That counts as if it had been heard then, so no clock moves on a new kind of proof (`news/trail.go`).

**Cost.** A second digest in such states, if anything has changed in that time.

**Test.** `TestFreshNewsOfALongSilentNeighbourRaisesNoAlarm` failed on all 10 seeds, and passes. The two that guard the promise are unchanged.
