# An age that cannot be known

A board without a real-time clock was switched off for 20 minutes, and started alone in 1970. It gave a version of 20 minutes an age of 5 s,
and said that it had checked with the owner 5 s ago. The second is the worse answer, since a crew reads it as "nothing has changed".

## The mark

Each age already carries a [guess](ages.md): how much of it wall clocks put in. A start at which the clock told nothing adds years to that,
and the guess travels in every notice. So the mark is "a guess of five years or more". It needs no new byte on the air or in an entry, and goes
when a neighbour's better age replaces the guess. A flag of its own would have needed both, and the same rules again.

| Case | Is |
| --- | --- |
| The time off is negative, or five years or more | counted as 0, and marked. The limit was ten years, but a clock that falls back to its firmware's date can be nearer than that |
| The machine has no real-time clock, and has rebooted | counted as the clock says, and marked |
| The clock shows a year before 2020 | the same: an unset clock starts from the same date at each boot |
| Only the program has started again | not marked. The folder notes the machine's boot |
| An older body, for `older=ok` or as displaced | has no guess. It is marked if it is as old as any marked version on this device, which may mark a right age |
| The time since the check | marked when it falls back on a marked age |

## A bound must not be too long

A clock that was set back a day, and is later set right while the device is off, shows a day of time off. A marked age would then read "at least a day".
The folder therefore notes how far its clock was set back, and a marked age leaves out a time off of at least half of that.

We first left out every time off until the debt was paid. A board that stays in 1970 never pays it, and the search found its ages 2 to 5 s short, in 4 seeds of 24,000.

## What is left

A clock that runs ahead by under five years, or is set back by less than the time off, cannot be told from a true one. A board without a real-time clock that is
told the time before the node starts counts all its earlier nights as that one stop, so a marked age can then be too long.

**A wrong guess.** We took the lab's devices for machines with clocks. They asked their host, which had none, and every age in the lab read "at least".
