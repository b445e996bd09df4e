# 205. Handed-over copies are backed up again, until the crew that stays has no room

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** Two takers each pinned their whole share, and a write got `no-room`.

**Cause.** The taker found that its partner had only a copy, and repaired the body like any backup.

**Fix.** A copy is offered as such, and its taker marks it as an extra, on its disk. An extra gets no second holder, and is handed on as a copy. The mark goes when another device places the version there in earnest.

**Test.** `TestAHandedCopyGetsNoSecondHolder` in `internal/custody`. It failed before the fix, and the script now holds.
