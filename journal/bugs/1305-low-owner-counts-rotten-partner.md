# 1305. A low owner counted a backup whose bytes were damaged

**Fixed.** **Found** by a model testing the fix of [bug 1251](1251-low-battery-counts-rotten-third.md) from outside. One sound copy of a photo was left.

**Cause.** A partner counts unasked. A survey had it read its chunks only if it had not in the last 30 s.

**Fix.** A device that hears that its partner is low reads all that they share, and mends what is damaged.

**Not chosen, on paper.** Having the low device wait for that proof would double the talk of every stop. So after a short stop the damaged copy is mended from the third, which has been proven.

**Cost.** That reading, of up to 64 bodies or 1 MB at each review.

**Test.** `TestABackupChecksItsBytesOnceItsPartnerIsLow` failed before.
