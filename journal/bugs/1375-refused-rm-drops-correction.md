# 1375. `rm --queue` drops a correction, and is then refused

**Fixed.** **Found** by a model testing the operator's tools from outside, 5 times in 5.

**Showed.** A colleague's "all clear" was unconfirmed. A user queued a correction, and then a deletion. The correction left the outbox, the deletion was later refused, and readers got "all clear".

**Cause.** A deletion drops waiting writes at once if it cannot be refused. [Bug 1239](1239-rm-drops-colleagues-queued-edit.md) held its `seen` against the queued writes ahead, but not against a signed one outside the outbox. Without the correction, that one became the tip.

**Fix.** It is held against every write ahead. Otherwise the deletion drops nothing until it is saved, and here it is.

**Cost.** In that case the correction stays in the outbox until then.

**Test.** `TestADeletionDropsNoCorrectionOfAnUnconfirmedWriteThatItsUserHasNotSeen` in `internal/custody`. The tester's script holds.
