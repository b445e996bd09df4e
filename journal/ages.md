# Ages after a start

## The problem

A device measures ages on its running clock, but only its wall clock can say how long it was off. A board without a real-time clock starts
in 1970 and is set right later, which read as 57 years off. A newcomer copied that age and kept it, even beside devices that had never stopped.
Six such starts overflowed device time, and the device never saved again. An owner that came back a day fast showed its own note as a day old for good.

The promise is that a guessed age gives way to a measured one within a minute, and never replaces one. After any start that concerns the whole catalog.

## Options

Only the last was built. The others were costed on paper, for 20,000 items.

| Option | Verdict |
| --- | --- |
| Ask a neighbour for every age | at least 120 KB of air for each start, mostly to learn that the clock was right |
| Make "measured" part of the digest | exact, but every start would look like a catalog that is wholly behind, and hold up reads |
| Have neighbours time the absence, from the clock in each frame | only those who heard the last run can, and it does nothing for a newcomer that copied a wrong age |
| One clock for the incident | clocks of islands that never met must merge, and ages would jump when they do |
| A bit for each age; one sample corrects all that have it | two starts leave two different errors under one bit, and one of them would then pass for measured |
| Each age carries the time that wall clocks put into it | chosen |

That sum, the *guess*, does two jobs. The lower is the better, so a crew in which everybody has restarted still outvotes one clock that is a day fast.
And equal sums have come through the same starts, so one corrected sample corrects them all. The store keeps it relative to a running total, and a start rewrites no entry.

A sample is an ordinary notice, and so is the correction. Beacons say how many ages are guessed, in 1 to 3 bytes. A device that has more than a neighbour
samples each guess every 4 s. Otherwise one notice rides in a beacon, ever more seldom as the device runs: at a fixed 20 s, those samples were half of all the bytes of news.

## Device time

A time off that is negative or over ten years counts as 0, with a guess that loses to any other. That alone is not enough: a clock that falls back
nine years at every other start is believed each time it recovers. So beyond 50 years device time returns to 0, which also mends folders that have overflowed.

## What we had to add

- **Drift.** Two running clocks may differ by 1 in 1,000, which over a day is more than a fresh note's age may be off. A sample therefore vouches only for ages of at least a quarter of its own.
- **Guesses that agree are left alone.** Otherwise a district that is switched on together would settle on its lowest guess, and every device rewrite its catalog several times for nothing.
- **Clocks that stand still.** Many boards resume from the time of their shutdown. After a night off, their guess of a few seconds would have beaten a laptop's true eight hours.
  No exchange of ages can tell that from a laptop whose clock jumped, so a machine without a real-time clock adds five years to its guess.
- **Small differences.** One guess means one error only if no remainder is left in some ages and not in others. So a lower bound takes any longer age, and a sample that disagrees vouches only for itself ([bug 2401](bugs/2401-sample-passes-on-its-own-error.md)).

## What is left

Many steps of a clock, each of under a second, can [still add up](bugs/2402-small-clock-steps-set-ages-apart.md).
If a neighbour has measured only a few ages in the middle of a large guess, the samples find them by chance, about 15 tries a minute.
Format 1 did not note which ages a wrong clock had bent. Those of over ten years are corrected one by one; smaller errors from before the upgrade can stay.
