# 1435. `mark` erased a colleague's note under a label that its user had once used

**Found** by a model testing the board and TAK from outside, on real processes. It is a rest of [1354](1354-mark-erases-colleagues-note.md).

**Showed** when a driver marked a victim found, a medic did so with a note, and the driver read that note and marked it found again.

**Cause.** A label was a user's own if they had ever written under it.

**Fix.** It is theirs only if they have written the note that stands there.

**Cost.** An empty file for each note. A user's note from before the upgrade, or one whose body is out of reach, passes for another's, so the mark takes `found (2)`.

**Test.** The end of `board_shared_device.txtar` in `cmd/cairn`.
