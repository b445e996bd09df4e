# 1800. A write was signed again for the noise in two ages, and then kept a later one below it

**Fixed, for writes that the numbers rank well enough.** **Found** by `lab search --wide` on seed 93009242, as `latest-not-on-top`. Nothing was lost.

**Trace.** Two clients write one item in the same instant, and both versions are kept. The owner is wiped, saves a third write with a slow clock, and restarts with a fast one, so it takes that write for days old.
It gets the first two back and signs the lower one again. When the third's backup returns with a right age, the third stays below, since no guess undoes a second signing.

**Cause,** by reading and by the fix. Between two measured ages any difference outweighed the numbers, though an age is right only within 2 s.

**Fix** (`order/resolve.go`). Measured ages follow the rule of [1677](1677-writes-within-two-seconds.md) too: they decide if they differ from the numbers by more than an age may be out.

**Cost.** If a clock was wrong by under about 2 s, its numbers now stand against two measured ages that are closer than that. The versions are a conflict either way.

**Left,** by reading. If the second signing is called for, it still keeps such a third write below, as a conflict. To let a guess undo it, the owner must know that it cannot go back and forth.

**Tests.** `TestAgesUnderTwoSecondsApartOutrankOnlyNumbersThatTheyShowWrong` has measured ages too. The seed is in `TestSeedsThatOnceFailed`.
