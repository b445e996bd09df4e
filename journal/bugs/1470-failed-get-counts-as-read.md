# 1470. `mark` took a failed `get` for a reading

**Found** as a lead by a model testing the board from outside.

**Showed** when `get --out` met a full disk after the record's ID had been used again. The user's "evacuated" then closed a victim whom they had never been shown.

**Cause.** A follow-up is about its user's floor, which rises before the body is delivered.

**Fix.** The failure is noted, and a follow-up to that record is refused until `board` or `get` has shown it.

**Its first form** lapsed at the record's next edit, and also counted a failed read of a version that had been shown. Another tester found both.

**Cost.** One more look-up for each record of a board. A board that is printed only in part, as through `head`, still counts as read: the command cannot know what was looked at.

**Test.** `board_undelivered.txtar` in `cmd/cairn`.
