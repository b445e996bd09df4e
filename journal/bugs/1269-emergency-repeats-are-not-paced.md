# 1269. Each repeat of an emergency was an urgent write

**Found** by a model reading the fixes of bugs 1100 to 1113, as a lead.

**Showed** in a test: 100 unchanged repeats made 100 writes. b5f928ba made none.

**Cause.** The fix of bug 1100 let all of them pass.

**Fix.** Beyond 16, each emergency's unchanged repeats are written once in 10 s, behind no other feed. An update is still stored at once, also if it has only moved.

**Cost.** A crash loses up to 10 s of such a feed's repeats, but not the word that they repeat.

**Test.** `TestEmergenciesOnTheMoveWaitForNoTurnAndTheirRepeatsForOne`, which replaces a test that could no longer fail, in `internal/tak`.
