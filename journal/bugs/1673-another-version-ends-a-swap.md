# 1673. Room for another version of an item ended a swap

**Fixed.** **Found** by a model reading the code. No story shows it.

A device that moves backups to take a repair stopped as soon as any version of that item found room. That is right for a successor. It is wrong if either version is displaced, or for a write that is never signed: the repair then waited for its sender's next try, 30 s later.

**Fix** (`holding/swap.go`). Only that version ends it, or a later one unless the repair is of a displaced body.

**Test.** `TestASwapEndsOnlyWhenItsVersionNeedsNoRoom` has the cases.
