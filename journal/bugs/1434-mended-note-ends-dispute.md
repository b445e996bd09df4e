# 1434. Mending the note of a status ended a dispute in its favour

**Found** by a model testing the board and TAK from outside, on real processes.

**Showed** when one crew said "evacuated", another later said "found" beyond a split, and the first then mended a slip with `put`. All boards said evacuated, undisputed. So they did after a photo was attached on the page.

**Cause.** The edit made the word young, so it passed for a later step onward. A photo's type also lost `saw=` and `over=`, so that it counted as having seen all older words.

**Fix.** The device gives such an edit the old `saw=` and `over=`, with the time since the status was first said (`board/mended.go`). That time decides what it replaces.

**Its first form** left two cases, which another tester found. An edit with a new `about=` passed for a new word. And a word that had gone back from the mended one named a version that was gone, and so was no step back any more. `mark` now says so in the word itself, as `further` in `saw=`. A program's counts as one if it names a lost word beside a mended further one. A third tester then found that a put for the next record of an ID passed for a mend, and it no longer does.

**Not chosen.** Letting the old time also decide what replaces it. An edit of "found" to "still trapped" would then stay hidden under an "evacuated" that had never seen it. So a mended slip in an old "found" still opens a dispute.

**Cost.** 7 bytes of type. Names that no longer fit are dropped, which can leave a dispute. A caption that leaves no room for the time is refused.

**Test.** `board_mended.txtar` in `cmd/cairn`, and `TestAStatusKeepsWhatItHadSeenWhenAFileIsAttached` in Chromium.
