# 1677. Of two writes in conflict that are under 2 s apart, the earlier could stay on top

**Fixed.** **Found** by `lab search --wide` on seed 92001051, as `latest-not-on-top`. Nothing was lost: both were kept, and readers were told of the conflict.

**Showed** when an owner saved, was wiped, had its clock set back, and saved again, all within 2 s, and was later wiped once more while both backups restarted.

**Cause.** The backups' ages put the second write 1.91 s after the first. An age is right only within 2 s, so `outranks` let the numbers decide, and those came from the wrong clock.
It took the margin between the two ages, as if the numbers called the writes simultaneous. They put them ten minutes apart.

**Fix** (`order/resolve.go`). The margin now lies between what the ages say and what the numbers say. If those differ by more than an age may be out, a clock was wrong, and the ages decide, as they did before for writes further apart. The versions stay a conflict.

**Rejected,** on paper: no margin at all. An error of the ages alone could then overturn the numbers of a right clock.

**Left.** If the numbers are from a wrong clock and the ages' own error exceeds the time between the writes, no device can know the order.

**Tests.** `TestAgesUnderTwoSecondsApartOutrankOnlyNumbersThatTheyShowWrong` failed before. The seed has moved to `TestSeedsThatOnceFailed`.
