# 1409. The repeat of a mark claimed what its user had read since the first try

**Found** by a model testing the fixes from outside.

**Showed** when `mark ... evacuated` ended unconfirmed, and its user read `board` before repeating it with `--key`. It replaced a colleague's later "found, still trapped" with no dispute. Where the ID had been reused, the new victim was shown as evacuated.

**Cause.** A repeat is dated as its first try, but `mark` worked out `saw=`, `about=` and the place anew. `put` of a follow-up did the same with `about=`.

**Fix.** A follow-up's type and place are kept under its key in the user's state folder before it is sent. A repeat of the same command sends those (`cmd/cairn/followup_repeat.go`).

A repeat has no such note if its first try was another user's or an earlier release's, or if the state folder is lost. It then claims no reading: a mark says `saw=0`, and neither names a version. The device's receipt keeps the version that it listed at the first try, and a status is about that one, a program's too. If the first try never reached the device, and the ID has had another record, a status that would end the work counts for none.

**The first form** of that dropped `about=` even where the user had read only an earlier record, so a first try with `--key` alone evacuated the new victim. Another tester found it. Such a reading is now named.

**Cost.** One small synced file for each follow-up, which is never removed, and 8 bytes of its receipt. Such a repeat, or a first try with `--key` but without `--first-try`, can leave a dispute, or not count for a record with a reused ID. `mark` says so, and marking again settles it.

**Test.** `board_repeated_mark.txtar` and `board_repeated_mark_by_another.txtar` in `cmd/cairn`.
