# 403. The lab's filled folders count as copies

**Found** by the black box on seed 4, at 70adb7a with the fix of bug 393. The fault is the lab's, and no user's folder is made this way.

**Showed** as 402 breaches of `needless-doubt`. No owner vouched for an item that the lab had put in its folder: 749 of 749 such reads had never been checked, against 13 of 695 at 8a644b8.

**Cause.** Since 599c44e a log that does not note its birth counts as a copy, and the lab filled its folders without that note. The simulator's disks have no such times, so no story showed it.

**Fix.** The lab notes a real folder's origin as a node does. With `cairn lab up`, an owner and its neighbour then gave a recent check again.

**Test.** `TestAProvisionedFolderIsNoCopy` in `internal/lab/district` failed before.
