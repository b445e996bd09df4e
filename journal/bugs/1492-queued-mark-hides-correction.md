# 1492. A user's queued mark made a colleague's correction pass for their own

**Found** by a model testing the clients from outside, on real processes.

**Showed** on a van with two users. One queued "found". The other later wrote "found" over an "evacuated", with a note. The first, who had read nothing since, marked "evacuated", and the board showed that undisputed.

**Cause.** The note of a queued write holds the user's floor at the time. With no floor that was 0, which is also no note, so every body passed for theirs. Two statuses with no note also have the same body. And with no floor, a follow-up to any other item was about its latest version.

**Fix.** The note holds at least 1. A status must also match in `saw=` and `over=`. A follow-up to an item that its user knows only from their queued write is about an earlier version, if another has been written since.

**Its first form** did not know a user's own queued edit of a note, to whose type the device adds. Another tester found it. An edit of a note now has to match only in its body and `over=`. With the body alone, a colleague's correction passed again once it had been given a place.

**Cost.** Up to four more empty files for a queued first write. A mark that an earlier release queued has no such notes, and nothing tells it from a colleague's. It counts as unread until `board` has shown it, and `mark` says so.

**Test.** `board_queued_own.txtar` in `cmd/cairn`.
