# 1367. An image's old version goes on top of a conflict among its successors

**Fixed.** **Found** by `lab search --order`, as `latest-not-on-top` on seed 62013185.

**Showed.** A write had been saved as a conflict. An image from a minute before was then put back, under a slow clock. The owner signed the image's version again, on top. Readers were told of a conflict.

**Cause.** A write that goes beside the tip named no ancestors at all. So nothing at hand showed that the image's version had long been replaced, and its age, a lower bound, made it look the later.

**Fix.** Such a write names the lines that the tip had replaced, though not the tip.

**Cost.** Up to 96 bytes in such a commit.

**Test.** `TestAnImagesVersionStaysBelowAConflictAmongItsSuccessors` in `internal/custody`.
