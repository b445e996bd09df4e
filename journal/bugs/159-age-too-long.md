# 159. An age is 7 to 12 s too long

**Found** by the search, on seeds 50060819 and 50067862.

**Cause.** Ages with the same guess are corrected together, and in both seeds that took in one that was right.
In the first, a body that was ahead of the log after a crash got the guess of the folder's oldest items. In the second, a neighbour's guess, bent by its clock,
moved a version that had been saved after that clock had changed.

**Fix.** Such a body gets a guess of its own. A neighbour's guess corrects only the ages that are at least as old as the one that it is for; see [62](62-ages-on-a-changed-clock.md).

**Cost.** After a lost log, each body's age is corrected by itself, 64 at a time.

**Test.** `TestABodyAheadOfTheLogSharesItsGuessWithNoOlderAge` in `internal/store`, and `TestANeighboursGuessChangesNoYoungerAge` in the stories. Both failed before.
