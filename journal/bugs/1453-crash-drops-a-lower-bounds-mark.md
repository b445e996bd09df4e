# 1453. A crash takes the mark off a lower bound, and a wrong clock then bends everybody's age

**Fixed, but for a short window.** **Found** by `lab search --order`, as `wrong-age` on seed 67003681 at 936cc0c1.

**Showed** when a write from a pause had a lower bound for its age. A device crashed 0.3 s after it got a copy, and started with its clock four days ahead. All devices then gave that age, marked as a guess.

**Cause.** The copy's file has its age, but only the log has the mark. Without it the age passed for a wall clock's, which beats any lower bound.

**Fix.** Storing such a version has the log written at once. The seed passes with this change at 936cc0c1.

**Second fix.** A lost or damaged log did the same. An age that then comes from a file alone is now taken for a lower bound on a wall clock, which beats no other kind.

**Left.** A crash during that very write leaves the file alone as before. To distrust every file that is ahead of a sound log would end that. It was not built: after any power cut of a whole crew, sound ages of the last seconds would be marked, and only a slow sampling corrects one guess by another.

**Cost.** One earlier sync for such versions. After a lost log, ages are marked as lower bounds until a neighbour knows better.

**Test.** `TestACrashJustAfterACopyCameBendsNoOthersLowerBound` in `internal/lab/stories`, which failed on one of seeds 1 to 6. `TestALostLogBendsNoOthersLowerBound` has lost its mark. `TestACrashBeforeTheLogHasACopyBendsNoOthersLowerBound` is marked for what is left.
