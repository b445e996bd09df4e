# 1436. A victim who had been seen as found vanished at a device that had only the deletion

**Found** by a model testing the board and TAK from outside, on real processes.

**Showed** across a split, in which one crew found a victim and the owner deleted the record. A user who had read "found" got an empty board at the owner, with no warning.

**Cause.** Floors were checked only against the rows that a device gave, and a deleted record had a row only through a follow-up that the device knew.

**Fix.** The board lists such records under `ended`. The Go client and the page check those too, and a floor that the catalog lacks brings the row back as outdated.

**Cost.** A longer answer, by a row for each deleted record. Such a row has no place, so it comes back in any area.

**Test.** `TestAFoundVictimDoesNotVanishAtADeviceThatHasOnlyItsDeletion` in `client`, and `TestAFoundVictimStaysOnTheBoardOfADeviceThatHasOnlyItsDeletion` in Chromium. `board.txtar` had asked for this bug. It now expects the empty board only for a user who has not seen the find.
