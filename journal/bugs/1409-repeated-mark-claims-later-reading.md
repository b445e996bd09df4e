# 1409. The repeat of a mark claimed what its user had read since the first try

**Fixed.** **Found** by a model testing the fixes from outside.

**Showed** when `mark ... evacuated` ended unconfirmed, and its user read `board` before repeating it with `--key`. It replaced a colleague's later "found, still trapped" with no dispute. Where the ID had been reused, the new victim was shown as evacuated.

**Cause.** A repeat is dated as its first try, but `mark` worked out `saw=`, `about=` and the place anew. `put` of a follow-up did the same with `about=`.

**Fix.** A follow-up's type and place are kept under its key in the user's state folder before it is sent. A repeat of the same command sends those (`cmd/cairn/followup_repeat.go`).

**Left.** A repeat with no such note still goes by its user's present reading: its first try was another user's or an earlier release's, or the state folder is lost.

**Cost.** One small synced file for each follow-up, which is never removed.

**Test.** `board_repeated_mark.txtar` in `cmd/cairn`.
