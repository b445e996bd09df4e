# 1420. A card that came back with another ID was never written again

**Fixed.** **Found** by a model reading the journal of [116](116-remounted-card.md) (R3.14).

**Showed** on a real node, with ext4 that was given another UUID while it was unmounted. FAT should do the same by coming back as another block device, but the test machine's kernel has none.

**Cause.** The folder was known only by its file system's ID and its inode.

**Fix.** On a new mount it is also known by the text of its `format` file, which has the disk ID. The outbox goes by its parent's. An earlier copy has that text too, so after any remount the node reads back the small bodies that a partner counts on, as it did its chunks.

**That caused another.** A second tester had moved the folder to a card, and left the old one under the mount point. When the card dropped off, the node wrote there, and after a restart served an older text. So the new mount must also be of the same kind, and at the same mount point.

**Cost.** Those reads. A copy on another such card passes for the folder.

**Test.** `TestACardThatComesBackWithAnotherIDNeedsNoRestart` and `TestACopyUnderTheMountPointIsNotTakenForTheCard` in `internal/fieldtest` failed before.
