# 3025. A conflict made an item forget its past

**Fixed.** **Found** by a model testing writes from outside, on real processes.

**Showed** in two ways. After one conflict and a lost disk, a write that had been saved long before was sent again, and went back on top. After two conflicts, a version that had been rightly replaced came back as a conflict, even under a deletion.

**Cause.** A commit that goes beside the tip must not name the tip, or holders would erase that. It also dropped the writes that the tip named, and took the tip's lines only if the tip had a parent, which one that went beside another has not.

**Fix** (`order/compose.go`, `writing/sign.go`). Whenever the held version does not become a parent, the new commit takes over its lines, its passed writes and its overtaken ones. A write that settles a conflict also names the displaced write as overtaken, which erases nothing, so that its repeat stays below.

**Rejected**, on paper. Naming the tip as overtaken when the conflict is made would pass for a proof of their order after a lost disk, and end the flag.

**Left.** If a displaced version is discarded before any later write, and the owner then loses its disk, its repeat is saved again as a conflict. Both are kept and flagged.

**Cost.** A commit in conflict is up to 60 bytes longer, which is the length of any other edit's. Each settled conflict adds 4 bytes to the item's later commits, up to 32.

**Tests.** `TestAConflictMakesNoOwnerForgetItsEarlierWrites` and `TestAReplacedVersionStaysGoneHoweverManyConflictsFollow` failed before.
