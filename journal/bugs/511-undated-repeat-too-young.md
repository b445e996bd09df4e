# 511. An undated repeat with a condition gets too young an age

**Found** by a model testing on real processes. d3c70b5 has it too.

**Showed** as an age of 11 ms, with no mark, for a write with `If-Match` whose first try had been lost 20 s before.

**Cause.** The request is the same as a first try, byte for byte, so no device can know its age.

**Fix.** **Open.** Marking every such write as a lower bound would be true, but nearly all are first tries, and a lower bound counts for nothing in a fork. The outside checker also holds a needless lower bound against a first try. Neither was changed.

**Test.** `TestAnUndatedRepeatWhoseFirstTryWasLostIsNotTooYoung` in `internal/custody` is expected to fail.
