# 13. After a lone start with an unset clock, 20 minutes read as 5 s

**Found** by a model that checked the release from outside.

**Showed.** Both the age and the time since the check were given as exact.

**Cause.** A time switched off that no clock could tell was counted as 0.

**Fix.** Such an age is marked as a lower bound, wherever it is shown, until a neighbour gives a measured one. The true age cannot be known.

**Tried.** Leaving out every time off until a set-back clock had caught up made ages 2 to 5 s short. See [lower bounds](../lower-bounds.md).

**Cost.** A program must read the mark.

**Test.** `TestAnAgeThatCannotBeKnownIsALowerBoundUntilOneIsMeasured`. The story that first showed it does not look at the mark, and so still fails.
