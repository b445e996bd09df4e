# 1243. An unconfirmed edit from memory erases the version that was saved

**Found** by a model testing the fix of [bug 1202](1202-owner-in-memory-saves-on-one-disk.md) from outside.

**Showed** when an owner on tmpfs edited a record that was saved on two cards, and only one had room for the edit. The other let its pin go. With the owner off, the loss of one card then lost both versions.

**Cause.** That fix held back only the answer. To holders, any version that they saw was on two disks.

**Fix.** Such an owner's commits say so. A holder that sees one keeps the version before, or pins the new one in its place. The owner lets the old one go only once the new one is on two others.

**Not chosen.** Signing an edit only after two devices have reserved room would refuse every edit behind one link, or beside one neighbour.

**Cost.** A holder that keeps the old version and has no room for the new one cannot serve the item meanwhile.
If the new version's one card is lost, the old one is served only for `older=ok` until the owner writes again.

**Test.** `TestAnUnconfirmedEditFromMemoryLeavesTheSavedVersionItsDisk`. The tester's script holds.
