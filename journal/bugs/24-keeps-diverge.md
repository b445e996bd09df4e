# 24. Over 16 group keeps diverge, and `held=false` lists held items

**Found** by a model that checked the release from outside.

**Showed.** Two members that each gave 12 keeps never agreed again.

**Cause.** The limit also applied to keeps heard from members. `held=false` was ignored.

**Fix.** The limit holds only for giving. `held=no` and `ls --held=false` list the others, and so for `urgent`. Over HTTP `false` lists all, as the released manual says.

**Tried.** Dropping the surplus would end confirmed keeps. [`held=false`](../held-false.md) has the options for the listing.

**Test.** `TestMembersThatKeptTooMuchApartFollowTheSameKeeps`, `TestAFilterIsOffIfFalseAndTurnedRoundByNo` and `TestAFilterOnHeldGivesNoWrongList`.
