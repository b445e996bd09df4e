# 182. A removed write returns after fsck, and is saved above newer text

**Found.** A model testing damaged cards from outside, on real ext4.

**Showed.** A queued write with a bad inode was removed with 204. Once the inode was mended, it was saved on top.

**Cause.** A file with a bad inode cannot be removed, and that was reported as success with nothing recorded.

**Fix.** An empty file with `.retired` appended records the removal, and the old file is never used again. The same holds where a stand-in has replaced it.

**Test.** `TestARemovedWriteStaysRemovedOnceItsInodeIsMended` in `internal/fieldtest`. It failed before the fix, and the script now holds.
