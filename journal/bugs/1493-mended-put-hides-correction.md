# 1493. Mending a status that was given with `put` hid a correction

**Found** by a model testing the fix of [1434](1434-mended-note-ends-dispute.md) from outside, on real processes.

**Showed** with no fault. One crew put "evacuated", another corrected that to "found", and the first mended a slip in its note. The board said evacuated, undisputed.

**Cause.** A status without `saw=` counts as having seen all older words. The edit made it young, and only a status with `saw=` kept its place.

**Fix.** At such an edit the device names what the status had seen by its age (`board.SawByAge`), and the edit goes on as any other. The names include the device's other statuses without `saw=`, so that a program can give two in turn. The same note again is still a new word.

**Its first form** never took the same note for a new word once it had been mended, since `put` keeps the type. And it did take it for one if a program only made it urgent, with its own type. Another tester found both.

**Cost.** A long caption leaves no room for the names, or is refused, as in 1434. A program that says a status anew with another note, after another device's correction, now gets a dispute. It has to give `saw=` or another `over=`, or repeat the note. The device cannot tell it from one that mends a slip.

**Test.** `board_mended_put.txtar` in `cmd/cairn`.
