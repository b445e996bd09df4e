# 62. Ages that rest on a changed clock are given as exact

**Found** by a model reading the journal. An outside checker counted 3,392 such reads in 1.1 million.

**Cause.** There were two. One device's bent guess spread to versions that had never been through that clock. And a clock that jumps ahead while its device is off looks just like time passing.

**Fix**, of the first. A guess now changes no age that is younger than the one that it is for. Two boards whose clocks stood still no longer get the same guess.

**Still open.** If no device in reach has run throughout, an age that such a jump has bent is given unmarked. No device can tell it from a right one. Marking every age that has
come through a start would need a new field in the API. The outside checker was not run again.

**Test.** `TestANeighboursGuessChangesNoYoungerAge`, which failed before. `TestAnAgeThatAClockHasBentIsRightOrMarked` is expected to fail.
