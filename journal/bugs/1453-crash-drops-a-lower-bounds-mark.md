# 1453. A crash takes the mark off a lower bound, and a wrong clock then bends everybody's age

**Fixed, but for a short window.** **Found** by `lab search --order`, as `wrong-age` on seed 67003681 at 936cc0c1.

**Showed** when a write from a pause had a lower bound for its age. A device crashed 0.3 s after it got a copy, and started with its clock four days ahead. All devices then gave that age, marked as a guess.

**Cause.** The copy's file has its age, but only the log has the mark. Without it the age passed for a wall clock's, which beats any lower bound.

**Fix.** Storing such a version has the log written at once. The seed passes with this change at 936cc0c1.

**Left.** A crash during that very write, or a lost log, leaves the file alone as before.

**Cost.** One earlier sync for such versions.

**Test.** `TestACrashJustAfterACopyCameBendsNoOthersLowerBound` in `internal/lab/stories`, which failed on one of seeds 1 to 6. `TestALostLogBendsNoOthersLowerBound` is marked for what is left.
