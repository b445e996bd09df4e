# 1700. A queued write with `now=ok` erases an edit that its user has not seen

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md), on real processes.

**Showed** as [1601](1601-guarded-put-erases-lower-edit.md) did: after a lost disk a program's edit had a lower number than the user had read. With `seen` alone it was kept. With `now=ok` it was on no disk, for an edit or a deletion, with a key or without.

**Cause.** The condition ends as the write is queued. The write was then a plain overwrite, or went by a base that its client had merely looked up. For the same reason it erased a version that turned up while it waited.

**Fix.** As the condition ends, what it has named becomes the write's base, and a write that has not named its tip is marked on its receipt. The owner no longer takes such a base for proof that the kept version is the earlier.

**Tests.** `TestAWriteThatIsJudgedOnlyNowErasesOnlyWhatItsUserHasSeen` and `TestAWriteThatWasJudgedOnlyThenErasesNoVersionThatTurnsUpLater`.
