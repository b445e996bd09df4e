# 247. A backup that is handed over after a copy of it gets no second holder

**Found** by a model testing the fixes on real processes.

**Showed** after two handovers that both said Safe. The taker had the only pin of six records, made no backup, and reported no risk.

**Cause.** Since the fix of bug 205, a handed copy is pinned as an extra, which needs no second holder. The backup's stocktake was shown that pin, so it never placed the version, and the mark stayed.

**Fix.** The answer to a stocktake tells an extra from other pins, and an extra stands in only for a copy. The backup is then placed there, which takes the mark off.

**Cost.** One placement for each such body, which needs no transfer.

**Test.** `TestABackupThatIsHandedOverAfterItsCopyGetsASecondHolder` in `internal/custody`. It failed before the fix, and the case on real processes holds.
