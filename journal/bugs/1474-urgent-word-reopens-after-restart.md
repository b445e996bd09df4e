# 1474. Making an old "found" urgent after a restart reopened its victim

**Found** by a model testing the board from outside, on real processes. f04b7324 has it too.

**Showed** as a needless dispute with a later "evacuated".

**Cause.** The urgent version says how much older its word is. That time was partly guessed, but passed for measured, while the other word's age was still a guess. The same mistake could hide a word: beside a measured "evacuated", a find whose clock had jumped passed for the earlier.

**Fix.** A follow-up's mark also says how much of that time was guessed, as a third number (`item.SameAs`). The board adds it to the guess of the version's own age. Older marks are read as before, and older builds do not know the new one.

**Not chosen.** Trusting the clocks that numbered the two versions, with no change to the mark. A later find from a slow clock looks just the same, as in [1271](1271-restart-reopens-closed-records.md).

**Open.** The guess is signed, and no neighbour can mend it. Once the other word's age is mended, the two have different guesses, and the dispute shows until somebody marks the record. A version that an earlier release made urgent names no guess, and fares as before. In both cases nothing that a device holds tells the order. `TestMakingAnOldWordUrgentAfterARestartReopensNothing` in `internal/board` is marked.

**Why no rule ends it.** Neither word names the other, so only the ages could order them, and here one of those rests on a wall clock. A find that truly came after the evacuation, on a clock that was set meanwhile, leaves the same types, versions and ages. A rule that closes the one victim closes the other, who is still there. So this dispute is the price of not hiding that find. It shows both words, and one mark settles it. The device that makes the word urgent could name the later word, but only if it has met that. It would make the dispute rarer, and take the type's room from the names that keep a find from being hidden.

**Cost.** About 7 bytes of type, which are left out if they do not fit. The dispute after a mended age is new.

**Test.** `board_urgent_restarted.txtar` in `cmd/cairn`.

**Later.** A version that names no guess could still hide a find. That is ended, and only the needless dispute is open. [The entry](../board-named-status.md) has the options and the cost. `TestAnAgeThatWasOnlySignedHidesNoLaterFind` in `board` shows it.
