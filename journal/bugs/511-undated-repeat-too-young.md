# 511. An undated repeat with a condition gets too young an age

**Found** by a model testing on real processes. d3c70b5 has it too.

**Showed** as an age of 11 ms, with no mark, for a write with `If-Match` whose first try had been lost 20 s before.

**Cause.** The request is the same as a first try, byte for byte, so no device can know its age.

**Fix.** Its age is marked as a lower bound, unless the disk has met a dated try of it, or its base is under 2 s old.

**Cost.** Nearly all such requests are first tries, and get the mark too. That held the fix back at first. Their ages already proved nothing in a fork, and `Cairn-Repeat-After-Ms: 0` avoids the mark.
The black box's rule `needless-bound` now allows it in this case.

**Test.** `TestAnUndatedRepeatWhoseFirstTryWasLostIsNotTooYoung` and the test after it in `internal/custody`.
