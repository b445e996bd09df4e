# 381. After a lost disk, the undated repeat of a refused write passes a later edit

**Found** as a lead by a model testing from outside, and reproduced on real processes by one fixing the order of writes.

**Showed** when a lone owner refused a write with a key and no date, saved an edit beside a neighbour, and lost its disk. It got the edit back, and saved the undated repeat over it.
Readers were not told. With the disk intact the repeat is `superseded`.

**Cause.** Only the owner's disk noted a write that was never saved.

**First fix, in part.** A commit names the undated writes of its item that came before it and were never saved, and those that its parent names. An owner that has the version back calls their repeats `superseded`.
The item's list would not do: an owner takes the newest entry from the commit, and asks nobody for it. The hashes use the field that format 1 had for its writes, so stored commits read as before.
An owner that cannot get the version back may save the repeat. The edit is then displaced, and readers are told.

**That left it open** for all but an item's last 15 such writes, which is what the field holds; a commit near its limit in size holds fewer. Also for a write that only an earlier release noted, or whose first try was dated,
and once a wiped owner has written over a version that it could not get back. Refusing every undated write over a full commit would stop a released program's edits after a lost disk.

**Cost.** 4 bytes for each such write, in every later version of its item. Earlier builds cannot read such a commit.

**Fix.** [An unknown key with no date and no condition gets 428](../order.md), however many such writes came before. The commit's field now names the writes that it replaced.

**Test.** `TestAWipedOwnerSavesNoUndatedWrite` and `TestTheRepeatOfARefusedWriteStaysBelowAnEditAfterALostDisk` in `internal/custody`.
