# 1338. A mark on an ID's second record overwrote the mark on its first

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1302](1302-mark-moves-earlier-victim.md). That fix brought it back.

**Showed** when the ID had a third record that the user had not read. The first victim's note was lost, and the second's got the first's place.

**Cause.** The follow-ups of all deleted records of a name count together, so the first one's label seemed to be the mark's own.

**Fix.** A mark on a deleted record writes over a follow-up only if that is about the same version.

**Cost.** If the user has read another version since the first mark, the second goes beside it, as `found (2)`.

The board also had one row for all deleted records of an ID, so one victim's "evacuated" hid another's "found". A status on a record that has taken another's ID now keeps where that began, by the bounds of [1207](1207-restore-drops-status.md), for 14 bytes. Each deleted record has its own row and marker, and the page marks any of them.

That alone missed a record that is first marked after its deletion. So the deletion of such a record, and the next record, keep the last few starts too, for 22 bytes each. Records that earlier releases deleted and marked have neither, and still share a row.

**Test.** `board_reused_twice.txtar` in `cmd/cairn`, `board_deleted_test.go` in `client`, and `TestEachDeletedVictimOfOneIDHasItsOwnRowAndMarker` in Chromium.
