# 1365. An age gets shorter on a device that has run all the time

**Fixed.** **Found** by `lab search --order`, as `wrong-age` on seeds 52214423 and 62019775.

**Showed.** A write from a pause had a lower bound for its age. Its owner then started in 1970, and forgot 6 s. Its neighbours took that age in place of their own. It stayed marked as a lower bound.

**Cause.** Of two lower bounds, the one with the lower `Guess` held. But each holder draws that number at random.

**Fix.** Of two lower bounds that rest on no wall clock, the longer holds.

**Cost.** None.

**Test.** `TestOfTwoLowerBoundsTheLongerHolds` in `internal/news`.
