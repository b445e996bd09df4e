# 142. An owner with an empty or old disk vouches for stale copies

**Found** by a model testing real processes from outside.

**Showed** as "checked 1 s ago" on text that had been superseded, beside an owner that had just copied its catalog from the reader.

**Cause.** Being level with an owner counted as having all of its news, whatever its disk had lost.

**First fix.** Beacons say from when their sender knows of all that it has saved, and that travels with word of it. It vouches for no older version, in its own reads too, and doubt spares none. That time is the latest of these:

- when its disk was new;
- when its folder was found to be a copy, by the time at which the inode of `format` changed;
- when another device saw its count of starts go back;
- now, after each start, until it has had all the news of every holder of its items, or for 30 minutes.

**Cost.** After a wipe, a copy of the folder or a `chown` of it, the earlier items give their age as the time of the last check until they are edited.
After a plain restart, checks with that owner stand still while one of its holders is out of reach. A beacon grows by about 3 bytes, and each word of a device in it by as much.

**Impossible.** Take an image of a whole card that is put back, after a run in which the owner edited an item out of reach of all its earlier holders. Every bit on that card, and on every device that it now hears,
is the same as if it had been switched off for that time. No device can tell these two histories apart, and in one the check is a second old while in the other it is as old as the edit.
At first we kept such checks, and called the bug open.

**The safe answer** is one that is true in both: the time is marked as a lower bound unless the owner's present run wrote that version. [Vouching](../vouching.md) has the options, and the rule that took the place of the first fix.

**Test.** `TestAnOwnerVouchesOnlyForWhatItsDiskHasSaved` and `TestAnOwnerWhoseDiskWasPutBackVouchesForNothingThatItForgot`, which failed before the first fix, and `TestAFolderKnowsFromWhenItIsACopy`.
The black box's `checked-too-lately` excuses no lost disk. `TestACheckThatAnImageCouldHaveMadeIsOnlyALowerBound` failed before the mark.
