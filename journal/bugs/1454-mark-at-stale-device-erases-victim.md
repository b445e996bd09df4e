# 1454. A mark at a device that was behind erased an earlier victim's "found"

**Found** by a model testing the board from outside, on real processes.

**Showed** when a user had read the second victim of an ID, and marked that one at a device that still listed the first. The first was then gone from every board.

**Cause.** `mark` chose its label by the device's record, and so wrote over the only word that kept the deleted one.

**Fix.** A mark about a version that its device lacks takes a new label, and no place.

The same tester's leads were mended with it. A label also stays in use if its word is a step back that the user has not read, or has a full list of names. And a step back from the status in the record's body now counts as one, so an unseen "evacuated" disputes it. Counting it only until the next edit failed, and so did leaving it to the mark to say ([1434](1434-mended-note-ends-dispute.md)), which missed `put`. Now any status below the body's counts, so an owner who raises that can cause a dispute.

**Cost.** More labels such as `found (2)`.

**Test.** `board_behind.txtar` in `cmd/cairn`. The full list has none.
