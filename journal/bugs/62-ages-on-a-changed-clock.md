# 62. Ages that rest on a changed clock are given as exact

**Found** by a model reading the journal. An outside checker counted 3,392 such reads in 1.1 million.

**Cause.** There were two. One device's bent guess spread to versions that had never been through that clock. And a clock that jumps ahead while its device is off looks just like time passing,
so if no device in reach has run throughout, none can tell a bent age from a right one.

**Fix.** A guess changes no age that is younger than the one that it is for. And every age that rests on a wall clock is marked as a guess, on each device that it reaches, until a measured one replaces it:
`Cairn-Age-Guessed`, `age_guessed`, and "perhaps" in `get`, `ls` and the page.

**Rejected.** Giving only the measured part, as a lower bound, needs no new field. But after a night off, yesterday's note would read "at least 5 min" on devices whose clocks are right.

**Cost.** Most marked ages are right. After every device that knew a version has been off, its mark stays.

**Test.** `TestAnAgeThatAClockHasBentIsRightOrMarked` and `TestANeighboursGuessChangesNoYoungerAge`, which failed before, and `TestAGuessIsMarkedOnEveryDeviceUntilAMeasuredAgeComes`.
