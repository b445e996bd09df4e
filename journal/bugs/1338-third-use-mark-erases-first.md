# 1338. A mark on an ID's second record overwrote the mark on its first

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1302](1302-mark-moves-earlier-victim.md). That fix brought it back.

**Showed** when the ID had a third record that the user had not read. The first victim's note was lost, and the second's got the first's place.

**Cause.** The follow-ups of all deleted records of a name count together, so the first one's label seemed to be the mark's own.

**Fix.** A mark on a deleted record writes over a follow-up only if that is about the same version.

**Cost.** If the user has read another version since the first mark, the second goes beside it, as `found (2)`.

**Left.** The board has one row for all deleted records of an ID.

**Test.** `board_reused_twice.txtar` in `cmd/cairn`.
