# 295. An import makes a superseded text look just checked

**Found** by a model testing exports and imports from outside.

**Showed** as "checked 1 s ago" on an old export's text, beside an owner that had lost its disk and the edit that followed.

**Cause.** An imported age is a lower bound, so the version seemed younger than the new disk, which then vouched for it. A night on a board without a clock does the same.

**Fix.** Where the age is a lower bound, so is the time since the check, and doubt does not spare that version. The black box's `needless-doubt` leaves out the versions whose age it allows to be a bound.

**Cost.** Such versions read "checked at least 1 s ago" beside their owner, until a measured age comes.

**Test.** `TestAnImportMakesNoOldVersionLookChecked`, which failed before.
