# 381. After a lost disk, the undated repeat of a refused write passes a later edit

**Found** as a lead by a model testing from outside, and reproduced on real processes by one fixing the order of writes.

**Showed** when a lone owner refused a write with a key and no date, saved an edit beside a neighbour, and lost its disk. It got the edit back, and saved the undated repeat over it.
Readers were not told. With the disk intact the repeat is `superseded`.

**Cause.** Only the owner's disk notes a write that is never saved. Without that note, the request and every device in reach are as they would be for a new write with an undated key.

**Fix.** **Open.** Refusing such a write over any version from a lost disk would refuse every edit of a released program for a day. Listing that version as displaced would leave the older text on top.
A fix needs each save to carry the keys of its item's refused writes to the backup, and back again. That changes the lists and the protocol, and was not tried.

**Test.** `TestTheUndatedRepeatOfARefusedWriteStaysBelowAnEditAfterALostDisk` in `internal/custody` is expected to fail.
