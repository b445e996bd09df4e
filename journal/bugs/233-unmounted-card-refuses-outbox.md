# 233. While its card is away, a device refuses every queued write as damaged

**Found** by a model testing the fixes on real processes.

**Showed** when the card was unmounted for 15 s.

**Cause.** A missing file counted as damage, and the verdict could not be noted.

**Fix.** A file that cannot be read is refused only if the folder takes the note of that. Otherwise it is tried again.

**Test.** `TestAFolderThatIsAwayForAWhileRefusesNothing` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
