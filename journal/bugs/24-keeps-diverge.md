# 24. Over 16 group keeps diverge, and `held=false` lists held items

**Found** by a model that checked the release from outside.

**Showed.** Two members that each gave 12 keeps never agreed again.

**Cause.** The limit also applied to keeps heard from members. `held=false` was ignored.

**Fix.** The limit holds only for giving. `held=false`, `held=no` and `ls --held=false` list the others, and so for `urgent`.

**Tried.** Dropping the surplus would end confirmed keeps. [`held=false`](../held-false.md) has the options for the listing.

**Cost.** A program built on the Go client of 41fce4a or earlier lists too little until it is built anew.

**Test.** `TestMembersThatKeptTooMuchApartFollowTheSameKeeps`, `TestAFilterThatIsFalseListsTheOtherItems` and `TestAFilterOnHeldGivesNoWrongList`.
