# 221. After a pause a correction's repeat is refused under an abandoned edit

**Found** by a model testing the fixes on real processes.

**Showed** when the repeat was read before its own first try.

**Cause.** The whole pause counted against the repeat, and its stamp was final.

**Fix.** The first try's stamp replaces it, and the abandoned edit is not saved: see [209](209-abandoned-queued-write.md).

**Test.** `TestAFirstTryThatIsReadAfterItsRepeatStillDatesIt` in `internal/custody`. The case on real processes failed before the fix, and holds with it.
