# 1439. A form stayed locked while the disk was full

**Found** by a model that listed the remnants, as the cost of [416](416-pause-during-save.md).

**Showed** when a save went unanswered and every repeat met a full disk. The text could not be changed or thrown away, after a reload either.

**Cause.** The page asked until it knew the outcome, which such a device never tells.

**Fix.** Once a repeat has failed, the person can stop the asking. The form is then free, with its text, and says that the write may have been saved.

**Cost.** Whoever saves again without looking may save a follow-up twice.

**Test.** `TestAFormWhoseRepeatsMeetAFullDiskCanBeFreed` in Chromium.
