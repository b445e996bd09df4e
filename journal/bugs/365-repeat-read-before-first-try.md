# 365. After a pause, an undated repeat that is read before its first try overwrites a correction

**Found** by a model testing the core on real processes.

**Showed** in 10 runs of 12. Stop the owner with SIGSTOP. Send a write with a key and no date, and hang up after 1 s. Send a correction at 4 s and repeat the first at 7 s, still undated, and keep both waiting. Resume at 9 s. The older text stays on top, and nobody is told.

**Cause.** By reading, the three handlers race. If the repeat wins, `stamp` in `custody/sendings.go` gives it its own arrival, and the first try then changes nothing.

**Fix.** **Open**, and none was tried. An earlier arrival under the same key should move the stamp back, before anything from the pause is signed.

**Test.** `TestAnUndatedRepeatThatIsReadBeforeItsFirstTryStaysBelowACorrection` in `internal/custody` is expected to fail.
